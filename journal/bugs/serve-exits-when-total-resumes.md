# A server exited when it resumed without a pack record

A model that tested the servers and wrote none of the code found it. After a recovery and a new total, `serve` exited with its coordinator and dashboard. Each resumption opened the origin anew, which failed for any pack that it could not open.

Such a pack now fails `/readyz` and is tried every 2 s, at a start too, and the rest is served. Test: `TestOriginRunsWithoutAPackRecordUntilItIsRestored`.
