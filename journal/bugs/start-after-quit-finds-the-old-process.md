# A start directly after Quit could leave nothing running

A model that ran the tests many times found it: `TestStartDirectlyAfterQuitKeepsRunning` failed in 30 of 300 runs on busy cores.

**Cause.** The page confirmed a quit before another goroutine stopped its server. In that moment a new process got an answer, took the old one for running, and exited.

**Fix.** A process refuses that question from before it confirms the quit, so the new one waits for the lock. The test then failed in 0 of 300 runs.

**Test.** `TestProcessThatHasConfirmedAQuitIsNotRunning`.
