# A reboot that corrected a slow clock reversed the verdict

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** After a late correction, the server's clock was briefly an hour behind, and a reboot set it right. "Target met" became "target missed" for good, and a takedown lost its confirmations.
- **Cause.** [An earlier fix](correction-under-fast-clock-falsifies-verdict.md) moves the time at which the dashboard saw a change with each step of the clock. The uptime shows no step across a reboot, so that time stayed an hour early.
- **Fix.** The record also has its original reading and the clock's latest one. It returns to the original if the clock had not yet reached that again, and has advanced across the reboot by the step plus at most 15 minutes.
- **Rejected.** Returning to the original after every reboot would undo each true correction of a fast clock, and so confirm a takedown that lacks a cut.
- **Cost.** Two numbers in each record, and the second case below.
- **Tests.** `TestRebootThatCorrectsASlowClockKeepsTheVerdict`, `TestRebootKeepsTheCorrectionOfAFastClock`

## Open: a step during a reboot looks like an outage

The symptom stays after a longer outage, or if the slow clock ran until it passed the original reading: `TestKnownIssueSlowClockBeforeALongOutageChangesTheVerdict`.
Conversely, an outage that happens to match the correction of a fast clock undoes it: `TestKnownIssueOutageAsLongAsAClockStepUndoesItsCorrection`.

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
