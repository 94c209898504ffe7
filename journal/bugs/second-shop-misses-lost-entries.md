# A second shop contradicted sales that the bucket had lost and the servers had

A model that tested 0.5.0 and wrote none of the code found it. The bucket lost the last entry, which another shop process had written. The buyer got 404, and the same idempotency key a second member.

**Cause:** a running shop checked only its own last entry, and pulled from servers only at its start or after a failure.

**Fix:** [one exchange at every contact](../log-delivery.md), before each batch and while idle.

**Test:** `TestDeliveryHistories`.

**Cost:** One more round trip to the servers, and about 400 bytes from each, for every batch, lookups included.
