# The page said "On time" although one pack was late

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** A later pack hid a missed deadline, and also the need for more hours.
- **Cause.** The status had the deadline with the highest required rate. That was zero for an overdue pack, and ignored the stated hours.
- **Fix.** It has the first missed deadline, or else the highest rate within the hours.
- **Test.** `TestStatusHasTheDeadlineOfAPackThatIsLate`, `TestPageReportsAnOverduePackBesideALaterOne`, `TestPageAsksForMoreHoursBesideALaterPack`
