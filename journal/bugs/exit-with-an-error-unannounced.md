# A member that stopped with an error did not always announce its exit

- **Found by** CI, in `TestVerdictIsExactWithoutFaults/9`: a replaced member was unknown instead of late, without any fault.
- **Symptom.** An origin told the member of its revocation before its coordinator knew. The member stopped, but its last report lacked `HasExited`, so its old invitation might have finished unheard.
- **Cause.** If the cause of the cancellation was an error, `HasExited` came from a second context, which `context.AfterFunc` cancels in another goroutine. The last report raced with that goroutine.
  The race dates from 3fd64483. A coordinator that knows of the revocation hides it, since it takes the close for the exit. The first suspects, the wait before a patch and the unanswered registrations, had no part in it.
- **Fix.** The report reads the context of `Run`, which is done before the session's.
- **Measured** in simulation, with seed 9 and the plain test binary on 6 cores: 6 of 130 runs failed before, and 0 of 210 after.
- **Cost.** None.
- **Left.** By the code, a member that stops within its registration sends no last report, and is [unknown](abandoned-registration-hides-a-member.md) unless its coordinator knows that it is revoked.
- **Test.** `TestLastReportAnnouncesAnExitWithAnError`
