# A takedown is confirmed beside a film of an earlier release

A model that tested a member's files and wrote none of the code found it. After an upgrade that lost the state, no list or table had a withdrawn film. The search of lost packs now also hashes the files from that release's time that no table has, and a match withholds the confirmation. This repeats at each start while a takedown is in effect, and includes the member's unrelated files in that directory. A first attempt looked only for an empty marker, which `--download-again` had already replaced.

See [the shared cause](file-provenance.md). Test: `TestWithdrawnFilmOfAnEarlierReleaseWithholdsTheConfirmation`.
