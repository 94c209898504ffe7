# An unlinked dashboard missed a completion that its member then forgot

- **Found by** the checker of a model that tested 0.5.0, in a run of the fixed programs under random faults. It showed in 2 of 2 runs of one seed.
- **Symptom.** A member finished in time while the servers had no link, and its disk was rolled back after the deadline. One dashboard said on time, and the other late.
- **Cause.** The fix for restarts made a lost link no gap, because the coordinator repeats its rows. But it kept one row for each member, and the report after the rollback had replaced the one with the receipt.
- **Fix.** It also keeps a replaced row whose completion the new session lacks.
- **Tests.** `TestReaderGetsACompletionThatItsMemberHasForgotten`
- **Cost.** Up to two further rows for a member that has lost its state.
