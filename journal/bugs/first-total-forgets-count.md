# A first total forgot what a stopped server had sent

A model that tested the servers and wrote none of the code found it. A server with `--state` was stopped when the first total was signed, and 144% of it was sent. The account that `apply` prepares replaced the stored one with its count.

The two counts are now added. Test: `TestPreparedAccountKeepsTheStoredCount`.
