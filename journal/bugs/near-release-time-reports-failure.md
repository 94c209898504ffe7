# `release --at` reported a failure if its time passed while it ran

CI's race run found it. On a busy machine, `release --at 3s` released the key as requested, but exited with "ended while this command ran".

**Cause.** `scheduleRelease` took every released key for one that had escaped a hold or a postponement.

**Fix.** The command succeeds if the requested time has passed and no earlier time preceded it. It costs nothing.

**Test.** `TestReleaseSucceedsIfItsTimePassesWhileItRuns`.
