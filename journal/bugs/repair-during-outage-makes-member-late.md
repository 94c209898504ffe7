# A repair during an outage made a punctual member late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member reported a lost file, and `serve` stopped. The member was complete again 38 s before the deadline, and `serve` returned after it. The verdict was "target missed".
- **Cause.** A member stated only the first completion of its current version. The dashboard took every other time from the arrival of a report.
  So it also missed a loss that spanned the deadline during an outage, and then said "target met".
- **Fix.** For each pack, a member stores the version of the deadline, its last loss before the deadline and the end of that repair, and states them in its reports.
  A stated time only fills the gap between two reports: it never precedes the last report that showed the pack incomplete, and it is converted once, so a later change of the member's clock does not move it.
- **Cost.** One synced write for each loss and repair, and up to 50 bytes for each pack in a report.
- **Limit.** A member's clock that is set between an event and the first report of it shifts that event, within the gap.
- **Tests.** `TestVerdictAfterAnOutageFollowsTheStatedTimes`, `TestCompletionLogKeepsTheStateAtTheDeadline`
