# A history lost track of an own file that a move had copied

In the test bed.

- **Found by** `scripts/histories.sh 218 218 -test.run '^TestOwnStorageHistories$'` on f1784f51, one of 250.
- **Symptom.** The check reported a file that should be gone. By the disk's log, the member removed its own file, moved its directory by a copy, and chose Get. The file rightly stayed, and had no taken-down contents.
- **Cause.** The check identifies an own file by its modification time, which the copy changes.
- **Fix.** The test bed sees the move delete an own file, and then gives its identity to the copy, if that has the same path and bytes. No comparison was relaxed.
- **Test.** That seed is now a fixed one of `TestOwnStorageHistories`.
