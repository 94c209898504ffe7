# A member's fast clock hid a loss

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member whose clock was 2 minutes ahead lost its files before the deadline, during an outage. The verdict was "target met".
- **Cause.** It recorded no loss after the deadline by its own clock.
- **Fix.** It also states its first loss after that time, and the server's clock decides whether that preceded the deadline.
- **Cost.** Up to 12 bytes for each pack in a report.
- **Further losses.** At first a second loss within the error of the clock was not stated, and a slow clock hid the first of two. A report has no room for all,
  so the member also states the last, and merges the others into one interval on each side. The dashboard uses those only if it has no report from after the deadline. That costs up to 36 more bytes.
- **Open.** Merged losses include the time between them. With three or more losses, a wrong clock and an outage, a punctual member can count as late: `TestKnownIssueMergedLossesMakeAMemberLate`.
- **Tests.** `TestCompletionLogKeepsTheStateAtTheDeadline`, `TestVerdictAfterAnOutageFollowsTheStatedTimes`, `TestFastClockHidesNoSecondLoss`,
  `TestSlowClockHidesNoFirstLoss`, `TestWrongClockDuringOutagesNeverMeetsAMissedTarget`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
