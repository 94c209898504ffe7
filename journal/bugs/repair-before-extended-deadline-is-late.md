# A repair before an extended deadline counted as late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member lost a file after the old deadline and repaired it before the new one, during an outage. The target was missed.
- **Cause.** The loss stayed a late one, whose repair the dashboard ignores.
- **Fix.** The member and the dashboard compare it with the current deadline, and the member keeps the time of its last repair.
  With a takedown in the pack, the dashboard took the loss for a cancellation and ignored the repair. It now does so only if the catalog has cancelled that takedown.
- **Tests.** `TestTakedownHidesNoRepairBeforeAnExtendedDeadline`, `TestRepairBeforeAnExtendedDeadlineIsPunctual`, `TestVerdictMatchesTheTrueStateInRareHistories`
