# A first origin with a small share denied a named member its assist

- **Found by** a model that tested the [one owner of assist](../assist-owner.md) and wrote none of it. That fix caused it.
- **Symptom.** With shares of 0.05 and 0.95, a named member had 31 to 39% at the deadline, while 95% of the budget idled. With 0.5.0 it was complete.
- **Cause.** Only the first origin assisted, and it commits only what its own rate sends by the deadline.
- **Fix.** The origin with the largest share assists, and [takes over the members' counts](new-first-origin-repeats-the-tenth.md) when the shares change. No member had a faster origin with 0.5.0.
- **Cost.** All assist together still has one origin's rate and uptime.
- **Tests.** `TestOnlyTheFirstOriginWithTheLargestShareAssists`, `TestNamedMemberGetsItsWholeShortfallWithSeveralOrigins`
