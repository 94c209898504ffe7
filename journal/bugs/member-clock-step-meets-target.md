# A step of a member's clock met the target

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member whose clock was 2 minutes behind finished 11 s late during an outage. The clock was corrected, and the verdict was "target met".
- **Cause.** The dashboard subtracted readings from both sides of the step.
- **Fix.** A member shifts its stored times by each step against its uptime, and states the sum. It stores the boot ID, so that this covers a step between two runs.
  The dashboard finds any other step by comparing
  two reports. It then takes the later time for a completion or repair, and the earlier for a loss.
- **Cost.** Every report has the member's time, 7 bytes. After a step during a reboot, or a pause of a virtual machine, a completion during an outage can count as later than it was.
- **Open.** A step during a reboot, or between two runs on Windows, which has no boot ID, leaves no trace if the dashboard has no earlier report of that member. Counting all such members from their first report would make an outage miss the target.
- **Tests.** `TestStatedTimesFollowAStepBetweenTwoRunsOfOneBoot`, `TestStatedTimesFollowAStepOfTheClock`, `TestStepOfAMembersClockDuringAnOutageNeverMakesItPunctual`,
  `TestKnownIssueClockStepBeforeTheFirstReportMakesAMemberPunctual`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
