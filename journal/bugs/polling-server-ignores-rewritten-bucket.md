# A polling server ignored a bucket that had been rewritten

A model that tested 0.5.0 and wrote none of the code found it. The bucket lost five entries, and `recover` and `revoke` wrote new ones while the server was paused. It stayed ready, and served the revoked member.

**Cause:** a poll read only the index after the server's own last entry.

**Fix:** every tenth poll, of a bucket or a local log, is [the check for lost entries](../lost-log-entries.md).

**Test:** `TestPollingServerFollowsABucketThatWasRewritten`.

**Cost:** A fifth more requests, within the same share of the budget.
