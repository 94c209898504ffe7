# A restored first origin forgot a lease

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The first origin was restored from an image that was seconds old, and could not reach the second, whose lease was newer. The servers sent 103-104% of the total.
- **Cause.** The unknown period was charged at the budget, but a lease that was granted in it can be spent afterwards.
- **Fix.** Each such period also counts the largest possible lease of every listed server, until that server has stated its own. A request names its sender's addresses for that.
- **Cost.** After a reboot of the first origin, a listed server that stays off keeps half of its share of the remainder unused, or 2% for a coordinator. One optional field in the account and one in `LeaseRequest`. A server that was first listed in the lost period is not covered.
- **Tests.** `TestRestoredFirstOriginCountsTheLeasesThatItMayHaveForgotten`
