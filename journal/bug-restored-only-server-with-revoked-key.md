# The only server kept running with a revoked key

A model that tested recovery and wrote none of the code found it. After a restore `/readyz` was 200, and a revoked member downloaded the pack.

The cause, the fix and the tests are in [bug-restored-revoked-key.md](bug-restored-revoked-key.md).
