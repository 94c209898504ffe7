# The only server kept running with a revoked key

A model that tested recovery and wrote none of the code found it. After a restore `/readyz` was 200, and a revoked member downloaded the pack.

The cause, the fix and the tests are in [restored-revoked-key.md](restored-revoked-key.md).
