# A repair after the deadline made a member punctual

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** It had lost its files before the deadline, and the verdict went from missed to met.
- **Cause.** The [first fix](missing-output-stays-complete.md) forgot a loss once it was repaired.
- **Fix.** A repair of a loss that spans the deadline becomes the finish time.
- **Limit.** A report states no time of repair, so one that an outage delays past the deadline counts as late.
- **Test.** `TestRepairAfterTheDeadlineOfAnEarlierLossIsLate`
