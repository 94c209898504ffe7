# An old report replaced a newer one

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** After a restart of `serve`, a member with 0 of 2 files was complete, because a coordinator that it had left repeated its last row.
- **Cause.** Reports had no order. The dashboard guessed it from progress and arrival.
- **Fix.** A row states the generation of the member's process, the report's sequence number and its age. Age decides only without the others, or after a coordinator's clock was ahead.
- **Cost.** About 25 bytes in each row between servers. A coordinator of the former release states none, so upgrade all together.
- **Tests.** `TestOldRowNeverReplacesANewerReport`, `TestNewerReportWithLessProgressCounts`, `TestRowOfEachSessionStatesItsOrderAndAge`
