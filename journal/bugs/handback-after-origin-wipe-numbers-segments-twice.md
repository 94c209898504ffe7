# A handback just after an origin's wipe numbered segments twice (narrowed)

- **Found by** the simulated live history 8100243.
- **Symptom.** Three of the standby's segments got a second number, so a viewer that had played them also counted them as missed. No loss is hidden.
- **Cause.** The standby was cut off from one origin, and the other was wiped. Both broadcasters redialled that one, and the primary came first. Every origin had then answered, so it continued from an older position.
- **Fix.** If an origin started under 2 s ago without a checkpoint of the primary's last run, and the known stream is running, the primary waits up to 2 s for a current checkpoint.
- **Cost.** Such a start takes up to 2 s longer if there is no standby.
- **Still open** if the standby reaches none of the primary's origins in that time. A longer wait would delay every recovery from a dead standby.
  A viewer could skip as many misses as it has played segments beyond the successor's list of epochs. That was not built: it cannot tell them from real misses after a change of encoder, so it would hide losses.
- **Tests.** `TestHandbackWaitsForTheStandbyToReachAWipedOrigin`, and for the rest `TestKnownIssueHandbackRenumbersSegmentsThatNoReachableOriginKnows`.
