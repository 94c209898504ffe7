# A correction is dated by a clock that nothing has checked

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** If no server answers, `publish` signs the operator's time and says nothing of the clock. With a wrong clock, a correction can count as before the deadline although it came after, or the reverse.
- **Cause.** Without an answer, `ClockOffsets.EstimateOffset` returns zero, as it does for clocks that agree.
- **Not fixed.** [Waiting 10 s more](operator-findings.md#a-slow-servers-clock) covers only a slow server, and a correction must be possible while the servers are down. Untried: record the date as unverified, and let the verdict be undetermined if it depends on it.
- **Test.** `TestKnownIssueCorrectionIsDatedByTheOperatorsClockIfNoServerAnswers`
