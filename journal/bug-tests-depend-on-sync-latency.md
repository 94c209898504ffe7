# Tests in real time failed on a busy disk

A model that ran the tests many times found it: `TestThreeViewersTradeAndPlayEverySegment` failed in 54 of 100 runs while other programs saturated the disk and the CPU, and in 0 of 40 afterwards.

**Cause.** The tests of package `broadcast` have a deadline of 6 s in real time, and each swap waits for a sync of the ledger. With an injected delay of 100 ms for each sync, a viewer missed a segment.

**Fix.** Their viewers, origin and feed use `disktest.UnsyncedOS`. None of these tests loses power, so their checks, deadlines and workloads are the same. The test passes with a delay of 1 s.
