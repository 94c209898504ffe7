# A history loses track of an own file that a move has copied

Open, in the test bed.

- **Found by** `scripts/histories.sh 218 218 -test.run '^TestOwnStorageHistories$'` on f1784f51, one of 250.
- **Symptom.** The check reports a file that should be gone. By the disk's log, the member removed its own file, moved its directory by a copy, and chose Get. The file rightly stays, and has no taken-down contents.
- **Cause.** The check identifies an own file by its modification time, which the copy changes.
- **Not fixed.** No excuse was added. The check should follow the file through the copy.
