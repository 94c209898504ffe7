# The server's tests missed a timeout on one thread

A model that ran the tests under load found it: four tests of `internal/operator/server` took the wrong entry or share.

**Cause.** A starting server waits 2 s for the others. CI ran the package with `-race -cpu 1`, which does not lower `-parallel`, so 32 tests shared one thread.

**Fix.** CI runs four of them at a time. On a busy machine 6 of 8 runs of the package failed before, and 0 of 12 with the fix. The tests are unchanged.

**Failed attempt.** With that limit for every package on one thread, `cmd/pollen` had not finished after 9 minutes on a busy machine.
