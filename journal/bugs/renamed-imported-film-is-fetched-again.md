# Keeping an imported film cost a transfer and a pause

A model that tested the fixes of a member's files and wrote none of them found it. A correction of 10 bytes that also renamed an imported film fetched all 32 MB. A new cut under the name of a withdrawn one paused the member.

An imported file that kept its path left no copy for its successor. Making that copy failed without space, and for a film that returned later. [The importer now reads the kept file itself](withdrawal-deletes-own-copy.md). Test: `TestFileThatIsImportedAfterALostStateIsRetainedAndReused`.
