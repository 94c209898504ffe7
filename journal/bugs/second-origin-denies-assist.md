# A second origin denied a named member its assist

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With two equal origins and the default `assist_limit`, a named member that lacked 65% got no assist, and held 55-60% at the deadline.
- **Cause.** Each origin committed only a whole shortfall from its own share of the limit.
- **Fix.** [Only one origin assists](../assist-owner.md), with the whole limit and the whole remainder of the total.
- **Cost.** Assist has only that origin's rate and uptime.
- **Tests.** `TestNamedMemberGetsItsWholeShortfallWithSeveralOrigins`
