# A paused server made a punctual member late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** `serve` was paused for about 15 s over the deadline, and a member finished 9 s early from the second origin. It was listed as late.
- **Cause.** The report waited in the socket, and [the time of its arrival](repair-during-outage-makes-member-late.md) was taken for the time of its sending.
- **Fix.** Reports and batches of rows carry the sender's uptime. The receiver compares it with the earlier ones of that connection, which gives a lower bound of the delay, and adds that to the row's age.
- **Rejected.** Letting a later report lower the finish time: a member whose clock is set forward would become punctual.
- **Regression.** A pause of a virtual machine that stopped all its clocks looked like a delay, so its later reports were dated early and a late member counted as punctual.
  One-way messages cannot tell the two apart. The receiver now holds a report that seems delayed and asks for the current uptime, which only a real delay has advanced.
  Crediting only the receiver's own pauses was rejected, since a brief partition would make a member late.
- **Cost.** 7 bytes in a report, and one round trip after a delay of 1 s or more. The report counts as later by the travel time of the answer.
- **Limit.** If the sender exits before it answers, the apparent delay stands: `TestKnownIssuePauseBeforeAnExitCountsAsDelay`. Otherwise a paused server would make every member late that exits on completion.
- **Tests.** `TestPauseOfEveryClockIsNoDelay`, `TestMemberWhoseUptimeStopsStillReports`, `TestAgeIncludesTheDelayOfAReport`, `TestAgeIncludesTheDelayOfABatch`, `TestEstimatedDelayNeverExceedsTheActualOne`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
