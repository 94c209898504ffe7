# A Remove during the download of a removed film counts as a loss (open)

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member removed one film, asked for it again, and removed another. The deadline passed during that download, and the target was missed.
  It is met if both removals come first, and with 9608cf5.
- **Cause.** `deadlineRecord.applyProgress` counts the removed files and does not name them. It recognizes their download only while that count is below the recorded one.
- **Fix.** None was tried. The record needs the files themselves. The rule belongs to the fix of [a worse bug](bug-loss-after-removal-meets-target.md).
- **Test.** `TestKnownIssueRemovalDuringARefetchCountsAsALoss` is an expected failure.
