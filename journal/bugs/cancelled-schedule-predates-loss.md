# Cancelling a scheduled takedown backdated a later loss

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member deleted a film after the deadline, by a catalog that lacked the cancellation, and counted as late.
- **Cause.** The loss was dated at the cancellation, when the member still had the film.
- **Fix.** The time of a cancellation is never before the scheduled time.
  That time can also precede the deadline, so the report states when the member deleted the film, and the loss begins no earlier.
- **Tests.** `TestLossByAnOutdatedTakedownBeginsWithTheDeletion`, `TestReportStatesSinceWhenATakedownApplies`, `TestCancellationTimeIsNotBeforeTheScheduledTime`
