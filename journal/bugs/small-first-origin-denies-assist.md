# A first origin with a small share denies a named member its assist

Open.

- **Found by** a model that tested the [one owner of assist](../assist-owner.md) and wrote none of it. That fix causes it.
- **Symptom.** With shares of 0.05 and 0.95, a named member has 31 to 39% at the deadline, while 95% of the budget idles. With 0.5.0 it was complete.
  The same tester found that members of 0.5.0 which prefer another origin get no assist until they have updated, because they state their shortfall only there.
- **Cause.** Only the first origin assists, and it commits only what its own rate sends by the deadline.
- **Considered, not built.** The largest share as the owner: new shares would again [renew each member's tenth](new-shares-repeat-the-tenth.md). A second owner for named members: both could spend the remainder of `assist_limit`.
  What is left is to pass the members' counts to a new owner, or to lend the first origin rate.
- **Why the fix stays.** The former bug denied a named member with the runbook's two equal shares. This one needs a small first share, and ends when the operator raises it.
- **Test.** `TestKnownIssueFirstOriginWithASmallShareDeniesAssist`
