# A takeover skipped a segment uncounted

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** With the standby's encoder 3 s ahead, viewers played 0 1 2 3 5, with `missed_count` 0.
- **Cause.** That of [the repeated segment](takeover-repeats-segment.md).
- **Fix.** The same.
- **Cost.** The same.
- **Test.** `TestTakeoverByAnotherEncoderRepeatsNothingAndHidesNoLoss`
