# A relative `--output` kept a lost lock

- **Found by** a model that tested the fixes of 0.5.0 and wrote none of the code.
- **Symptom.** After a replug, `status` said `stopped` and a second `join` ran on the same state.
- **Cause.** The paths resolved through the working directory, which stays on the former mount.
- **Fix.** `join` makes them absolute at its start.
- **Test.** `TestMemberWithARelativeOutputLocksItsStateAgain`
- **Cost.** None.
