# Members stay with a coordinator that hangs (open)

- **Found by** a model that ran [120,000 members](../failover-at-size.md#what-stands-in-the-way).
- **Symptom.** The members of a paused coordinator registered elsewhere after 85 s in the median, and 268 s at p99. They trade meanwhile, but nobody is introduced to them, and the dashboard shows them offline.
- **Cause.** Reports have no answer, so a member finds out only by its next request.
- **Considered, not built.** A request every 30 s takes 3% of the budget for the whole release. A timeout for unacknowledged reports is free, but the kernel of a paused process acknowledges them.
  Partners could pass on a signed notice of the other coordinators, which know within 15 s; that is a new message between members, and a partition between coordinators would move members needlessly.
- **Test.** `TestKnownIssueMembersStayWithASilentCoordinator`
