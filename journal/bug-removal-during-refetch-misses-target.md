# A Remove during the download of a removed film counts as a loss

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member removed one film, asked for it again, and removed another. The deadline passed during that download, and the target was missed.
  It is met if both removals come first, and with 9608cf5.
- **Cause.** `deadlineRecord.applyProgress` counted the removed files and did not name them. It recognized their download only while that count was below the recorded one.
- **Fix.** The store lists the files that the member lacks (`FileIndexes`), and the record keeps the indexes of the removed ones. A download of only those is no loss.
  The rule belongs to the fix of [a worse bug](bug-loss-after-removal-meets-target.md).
- **Cost.** An optional field in `completions.json`. The lists end at 100 files, and a file that awaits its key counts as pending. In those cases the counts decide, and the bug remains.
- **Tests.** `TestRemovalDuringARefetchIsNoLoss`, `TestLossDuringARefetchIsNoRemoval`, `TestFileIndexesDistinguishARemovalFromATakedown`.
