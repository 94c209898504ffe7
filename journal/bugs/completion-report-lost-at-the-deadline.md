# A completion just before the deadline was unknown without any fault

- **Found by** repeating `TestVerdictIsExactWithoutFaults/7` with the plain test binary. It failed 4 of 215 runs.
- **Symptom.** `member3` finished about 0.5 s before the deadline, and a coordinator read its report 1.5 to 1.7 s later. The receipt was then too late, and the lack ended too early.
- **Cause.** A log of every packet showed the member paying for matched rescue through a queue of two packets, which dropped about a third of them, whatever their size. A receipt had the time of the reading, so two retransmission timeouts dated it late.
- **Fix.** A completion in the last 10 s states its age, and is repeated every 250 ms until it has a receipt. TCP delivers the repetitions together with the lost report, and the last dates the completion to within that interval.
  The age is measured backwards from the report, so a pause of the member only makes the receipt later. A coordinator dates nothing before the session, in which a modified member could have claimed it anyway.
- **Rejected.** Merging the reports of one instant: the queue drops a single report as often. An estimate from the coordinator's last time: a paused machine would predate. Dating only on request, after a late receipt: a member that exits has no time for that.
- **Cost.** An optional field, and up to 40 reports of each member that finishes in those 10 s while its coordinator does not answer. A modified member can date a claim up to 10 s back. Such a receipt names no catalog.
- **Tests.** `TestCompletionWhoseReportIsRetransmittedAfterTheDeadlineIsOnTime`, `TestAgeDatesAReceiptEarlierButNotBeforeItsSession`
