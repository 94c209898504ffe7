# Correcting a member's clock made it late

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** A member whose clock was 70 s ahead finished in time, and later returned with a correct clock. "Target met" became "target missed".
- **Cause.** When two clocks agreed again, [the later time of completion counted](server-clock-behind-meets-target.md), since the dashboard did not know which had been wrong.
- **Fix.** The dashboard compares its wall clock with the time since boot, and stores when that difference last changed. It keeps a finish time that is later than this, unless the member's uptime shows that the member's clock was not set.
- **Limit.** If the server's machine has rebooted since, either clock may have been wrong, and the later time still counts.
  A member that [notices the step](member-clock-step-meets-target.md) now corrects its own times. If its clock was set during a reboot as well, the reports equal those of a late member and a server whose clock was behind, so no rule can be right for both.
- **Test.** `TestCorrectedMembersClockKeepsItPunctual`
- **Expected failure** for the limit. `TestKnownIssueCorrectedMembersClockMakesItLateAfterAReboot`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
