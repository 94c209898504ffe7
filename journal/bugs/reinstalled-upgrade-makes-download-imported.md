# An upgrade without the state makes every file an import

A model that tested a member's files and wrote none of the code found it. Earlier releases wrote no list, so a withdrawn film outlasted its takedown. A file that was written between their empty marker and the upgrade now counts as downloaded, as it did for them. That can include one that the member copied there meanwhile, so [a later fix](copied-download-escapes-takedown.md) made it an uncertain import, which a takedown [only names](takedown-deletes-uncertain-own-copy.md).

See [the shared cause](file-provenance.md). Tests: `TestFilesOfAnEarlierReleaseWithoutItsStateAtATakedown` and `TestKnownIssueEarlierDownloadOutlastsItsTakedown`.
