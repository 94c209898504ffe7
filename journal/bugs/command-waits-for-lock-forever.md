# A command waited for a suspended one for ever, and ignored Ctrl-C

A model that tested 0.5.0 and wrote none of the code found it. `revoke` printed nothing for 25 s.

**Cause:** the directory's, the log's and the released keys' locks blocked without a timeout.

**Fix:** all three are polled for 10 s. Each holder of the directory's lock sets its time, and the timeout restarts then, so a long queue of short commands still succeeds.

**Test:** `TestCommandWaitsForASuspendedOneOnlyUntilItsTimeout`, `TestWaitForOtherCommandsLastsWhileTheyProgress`.

**Cost:** A command fails beside one that holds the lock for over 10 s, as the manual already said.
