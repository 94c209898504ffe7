# A correction under a fast clock falsified the verdict

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The server was two days ahead during one `publish`. Both members then completed in time, and the verdict was "target missed".
- **Cause.** The correction was dated after the deadline, so the dashboard judged the former version, which nobody had.
- **Fix.** [As for a takedown](fast-clock-omits-cut-from-takedown.md), the dashboard records when it first saw such a version. If that precedes the deadline by the present clock, it judges that version, also after a later correction.
  The former version's outcome is kept meanwhile, so a clock that is wrong at a boot erases no verdict.
- **Rejected.** Redating unchanged files at the next `publish` would let a slow clock predate a late correction.
- **Cost.** One record for each pack. The signed time stays wrong, and with it the plan of assist, until another version or deadline is published.
- **Tests.** `TestCorrectionUnderAFastClockCountsForTheDeadline`, `TestWrongClockAtBootDoesNotPredateALateCorrection`

## Open: a slow clock

A late correction that a slow clock dates before the deadline turns "target met" into "target missed". The same record would show it when the clock steps forward, but the pause of a virtual machine looks like that step,
and a punctual correction would then be judged by its former version, which can claim a success. `TestKnownIssueLateCorrectionUnderASlowClockChangesTheVerdict` shows it.

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
