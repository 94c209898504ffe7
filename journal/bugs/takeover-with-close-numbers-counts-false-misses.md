# A takeover between encoders with close numbers counts false misses

- **Found by** reading the code, after the change in [segment-identity.md](segment-identity.md).
- **Symptom.** The standby's encoder was started one or two segments before the primary's. Every segment arrives, but viewers count one or two misses.
- **Cause.** The standby reads the same numbers at the same times from an encoder that was started with the primary's and has one or two segments less delay. In that case the segments are really lost.
- **Why it stays.** No rule on numbers and times is right for both. Counting by time alone was built and dropped. It removed the false miss at an offset of one segment, but hid one or two real ones in three cases of `TestTakeoverByAnotherEncoderRepeatsNothingAndHidesNoLoss`.
  The [other evidence](takeover-with-unrelated-numbers-skips-uncounted.md) is optional or needs a decoder.
- **Way around it.** Let both broadcasters read one encoder.
- **Test.** `TestKnownIssueTakeoverByAnEncoderWithCloseNumbersCountsFalseMisses` is an expected failure.

[live-identity.md](../live-identity.md) replaced this mechanism, and has the outcome and the present test.
