# Cancelling the takedown of a removed film counts as a loss

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member removed a film, which was then taken down. It was offline from before the cancellation until after the deadline, and the target was missed,
  also after its return. It is met if the member stays online, and with 9608cf5.
- **Cause.** A file that is both removed and taken down was reported only as taken down. `withdrawCancelledTakedowns` and `deadlineRecord.applyProgress` took its return for a loss.
- **Fix.** `omitRemovedTakedowns` reports a file as removed if [the record lists it](removal-during-refetch-misses-target.md), up to 100 files, and the member's own rules still omit it.
- **Failed attempt.** Leaving such a file out of the count of kept files hid a loss: `TestSelectingARemovedAndTakenDownFilmHidesNoLoss`.
- **Tests.** `TestCancelledTakedownOfARemovedFilmIsNoLoss`, `TestCancelledTakedownOfARemovedAndAKeptFilmIsALoss`.
