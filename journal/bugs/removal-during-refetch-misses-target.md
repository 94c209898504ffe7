# A Remove during the download of a removed film counts as a loss

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member removed one film, asked for it again, and removed another. The deadline passed during that download, and the target was missed.
  It is met if both removals come first, and with 9608cf5.
- **Cause.** `deadlineRecord.applyProgress` counted the removed files and did not name them. It recognized their download only while that count was below the recorded one.
- **Fix.** The store lists the files that the member lacks (`FileIndexes`), and the record keeps the indexes of the removed ones. A download of only those is no loss.
  The rule belongs to the fix of [a worse bug](loss-after-removal-meets-target.md).
- **Under an embargo** the bug remained at first. A file that awaited its key counted as pending, and a preloaded member's Remove counted as a loss
  unless the pack had a takedown. A whole encrypted file is no longer pending, and a record without a loss proves that the member had the file.
- **Cost.** An optional field in `completions.json`.
- **Tests.** `TestRemovalDuringARefetchIsNoLoss`, `TestLossDuringARefetchIsNoRemoval`, `TestFileIndexesDistinguishARemovalFromATakedown`,
  `TestRemovalDuringARefetchUnderAnEmbargoIsNoLoss`, `TestWholeEmbargoedFilesAreNotPending`.
