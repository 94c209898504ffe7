# A server's clock that was ahead made members late for good

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Cause.** A finish time was taken once.
- **Fix.** One that lies in the future is replaced by the member's own, once the two clocks agree. Clamping it to the present was rejected, because a clock that is behind would then make late members punctual.
- **Idle and offline members** stayed late, since that needs a report. When the server's clock is set back, the dashboard now shifts each time that lies in the future, if the clock of the member's last report agrees with the new one and not with the old.
- **Limit.** Without that agreement, as for a member of an earlier release, which states no time, the step looks the same as a right clock that is set wrongly back after a late finish: `TestKnownIssueCompletionUnderAFastServerClockIsLateWithoutTheMembersClock`.
- **Tests.** `TestServersClockThatWasAheadMakesNobodyLate`, `TestCompletionFollowsAClockStepOnlyIfTheMembersClockConfirmsIt`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
