# A server on Windows never saw a refused connection

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** An added origin on Windows did not serve while the first was off. By reading, a broadcaster there never took an origin to be stopped.
- **Cause.** Both compared with `syscall.ECONNREFUSED`, which no socket returns on Windows.
- **Fix.** Both use `transport.IsRefused`, which knows `WSAECONNREFUSED`. It excludes an unreachable host, which may be running.
- **Cost.** None.
- **Tests.** `TestOnlyAClosedPortCountsAsARefusal`, which can fail only on Windows
