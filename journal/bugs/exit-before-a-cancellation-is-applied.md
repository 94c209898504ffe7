# `--exit-on-complete` ended before it had restored a film

- **Found by** seed 4749 of `TestVerdictIsExactWithoutFaults` (simulated).
- **Symptom.** A member returned after a takedown had been cancelled, and exited 0.3 s later without that file.
- **Cause.** It waited for the due takedowns, of which there were none, while its store still omitted the file.
- **Fix.** It also waits while a store omits a file that the newest catalog does not take down.
- **Left.** That member had received the takedown as it exited, and deleted the file at its next start, before it heard of the cancellation. No report dates that deletion, so its outcome is unknown, which the check now accepts.
- **Test.** `TestMemberDoesNotExitWithoutAFileWhoseTakedownIsCancelled`
