# A removed coordinator kept running with a revoked key

A model that tested the servers and wrote none of the code found it. Nobody dialed it, and its member stayed `complete` on a replaced version.

The cause, the fix and the tests are in [restored-revoked-key.md](restored-revoked-key.md).
