# A second shop contradicted sales that the bucket had lost and the servers had

A model that tested 0.5.0 and wrote none of the code found it. The bucket lost the last entry, which another shop process had written. The buyer got 404, and the same idempotency key a second member.

**Cause:** a running shop checked only its own last entry, and pulled from servers only at its start or after a failure.

**Fix:** [one exchange at every contact](../log-delivery.md), before each batch and while idle.

**Test:** `TestDeliveryHistories`.

**Cost:** One more round trip to the servers, and about 400 bytes from each, for every batch, lookups included.

Timed alternately with `BenchmarkSales`, real processes on 3 cores of a busy machine, three runs each:

| | Directory, 0.5.0 | Now | Bucket, 0.5.0 | Now |
|---|---|---|---|---|
| As fast as they can: sales a second | 857, 841, 972 | 763, 820, 748 | 793, 689, 714 | 735, 802, 766 |
| 200 sales a second: p99, ms | 126, 127, 126 | 132, 137, 123 | 144, 119, 135 | 180, 186, 177 |

That round trip is the probable cause, but was not timed alone. It must follow a request's arrival, so no earlier push can replace it.
