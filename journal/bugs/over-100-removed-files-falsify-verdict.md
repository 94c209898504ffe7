# Over 100 removed files can make the verdict wrong

- **Found by** the author of [the fix](removal-during-refetch-misses-target.md), as its limit. A model that tested it and wrote none of the code reproduced it on the real programs.
- **Symptom.** A member removed the first 100 of 104 files, and then one more. Three bugs returned, none of which shows without the first 100 removals:
  - The target was met although the member [skipped a restored film](skipped-restored-film-meets-target.md) that it never had.
  - It was missed after [a Remove during a refetch](removal-during-refetch-misses-target.md).
  - It was missed after [the cancelled takedown of a removed film](cancelled-takedown-of-removed-film-misses-target.md).
- **Regression.** 9608cf5 meets the target in the last two cases. The first was not compared.
- **Cause.** The store listed only the first 100 removed files. For later ones, `deadlineRecord.applyProgress` had only counts.
- **Fix.** `FileIndexes` has no limit, and a download is a refetch only if the record names each pending file. The count of kept files is gone:
  it also hid the loss of an embargoed file during a refetch.
- **Cost.** Up to 8 bytes in `completions.json` for each removed file.
- **Tests.** `TestFileIndexesListOver100RemovedFiles`, `TestRefetchHidesNoLossOfAnEmbargoedFile`
