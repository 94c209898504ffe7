# A build that failed only with a network stranded its members

It was a known limit. It was neither rolled back nor counted towards the halt.

**Cause:** the trial has no network, and the former build was gone after it.

**Fix:** [a probation](../probation.md). **Not fixed:** the first update from 0.5.0 or older, which keeps no former build, and a build that has converted the state.

**Test:** `TestBuildThatCrashesAfterItsTrialIsRolledBack`, `TestMemberReturnsFromABuildThatFailsAfterItsTrialAndTakesALowerOne` and the others in `probation_test.go`.

**Cost:** The former build stays as an idle parent process until the next start.
