# Over 100 removed files can make the verdict wrong (open)

- **Found by** the author of [the fix](bug-removal-during-refetch-misses-target.md), as its limit. A model that tested it and wrote none of the code reproduced it on the real programs.
- **Symptom.** A member removed the first 100 of 104 files, and then one more. Three bugs returned, none of which shows without the first 100 removals:
  - The target was met although the member [skipped a restored film](bug-skipped-restored-film-meets-target.md) that it never had.
  - It was missed after [a Remove during a refetch](bug-removal-during-refetch-misses-target.md).
  - It was missed after [the cancelled takedown of a removed film](bug-cancelled-takedown-of-removed-film-misses-target.md).
- **Regression.** 9608cf5 meets the target in the last two cases. The first was not compared.
- **Cause.** `listFileIndexes` truncates `FileIndexes.Omitted` at `maxListedIndexCount`. For later files, `deadlineRecord.applyProgress` has only counts.
- **Fix.** None was tried. Ranges or a bitmap of the removed files would need no limit.
- **Tests.** `TestKnownIssueFileIndexesListOnly100RemovedFiles` shows the truncation in the real store. Three more expected failures emulate it with an empty list:
  `TestKnownIssueSkippedFilmReplacesAnUnlistedRemovedOne`, `TestKnownIssueRemovalDuringARefetchOfAnUnlistedFileCountsAsALoss` and `TestKnownIssueCancelledTakedownOfAnUnlistedFileCountsAsALoss`.
