# A member's fast clock hid a loss

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member whose clock was 2 minutes ahead lost its files before the deadline, during an outage. The verdict was "target met".
- **Cause.** It recorded no loss after the deadline by its own clock.
- **Fix.** It also states its first loss after that time, and the server's clock decides whether that preceded the deadline.
- **Cost.** Up to 12 bytes for each pack in a report.
- **Open.** If that loss is repaired and another follows, all within the error of the clock and during an outage, the second is not stated. Stating the last loss instead would hide one that spanned the deadline, and a report has no room for all.
- **Tests.** `TestCompletionLogKeepsTheStateAtTheDeadline`, `TestVerdictAfterAnOutageFollowsTheStatedTimes`, `TestKnownIssueFastClockHidesASecondLoss`
