# A member that had every file of a correction was late

- **Found by** seed 3305 of the history with two dashboards (simulated).
- **Symptom.** A correction only withdrew a file. The member had all the others at the deadline, and was late.
- **Cause.** Once it had the new file table, it still fetched a piece, and marked its lack as checked although no file was missing.
- **Fix.** A lack is checked only while a file is missing or skipped.
- **Test.** `TestLackIsCheckedOnlyWhileAFileIsMissing`
