# Cancelling a scheduled takedown backdated a later loss

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member deleted a film after the deadline, by a catalog that lacked the cancellation, and counted as late.
- **Cause.** The loss was dated at the cancellation, when the member still had the film.
- **Fix.** The time of a cancellation is never before the scheduled time.
- **Open.** It still happens if that time also precedes the deadline: `TestKnownIssueOutdatedScheduledTakedownBackdatesALoss`. The report does not say when the film was deleted, and its own time could meet a missed target.
- **Test.** `TestCancellationTimeIsNotBeforeTheScheduledTime`
