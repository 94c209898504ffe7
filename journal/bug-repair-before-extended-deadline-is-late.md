# A repair before an extended deadline counted as late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member lost a file after the old deadline and repaired it before the new one, during an outage. The target was missed.
- **Cause.** The loss stayed a late one, whose repair the dashboard ignores.
- **Fix.** The member and the dashboard compare it with the current deadline, and the member keeps the time of its last repair.
- **Open.** If the pack also has a takedown, the dashboard can take the loss for a cancellation and ignore the repair: `TestKnownIssueTakedownHidesARepairBeforeAnExtendedDeadline`. That rule stays, since a cancellation without a time could otherwise meet a missed target.
- **Tests.** `TestRepairBeforeAnExtendedDeadlineIsPunctual`, `TestVerdictMatchesTheTrueStateInRareHistories`
