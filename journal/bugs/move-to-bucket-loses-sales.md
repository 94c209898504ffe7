# Moving the log to a bucket lost confirmed sales

A model that tested 0.5.0 and wrote none of the code found it. With a busy shop, 2 of 40 moves failed after writing `bucket.toml`, and up to 16 confirmed buyers were unknown afterwards.

**Cause:** a busy shop writes without a turn, between the transfer and the switch.

**Fix:** the last transfer and the switch hold the local log's lock, and under that lock the local log refuses every write once `bucket.toml` exists. A second transfer after the switch was rejected: another writer can take that index in the bucket first. `recover` joins a local log that such a move has left.

**Test:** `TestMoveToABucketKeepsEveryConfirmedSale`, `TestRecoveryJoinsTheLocalLogOfAnInterruptedMove`.

**Cost:** A few more requests in a move.
