# Cancelling the takedown of a removed film counts as a loss (open)

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member removed a film, which was then taken down. It was offline from before the cancellation until after the deadline, and the target was missed,
  also after its return. It is met if the member stays online, and with 9608cf5.
- **Cause.** A file that is both removed and taken down is reported only as taken down. `withdrawCancelledTakedowns` and `deadlineRecord.applyProgress` take its return for a loss.
- **Fix.** None was tried. The report would have to omit the takedowns of removed files.
- **Test.** `TestKnownIssueCancelledTakedownOfARemovedFilmCountsAsALoss` is an expected failure.
