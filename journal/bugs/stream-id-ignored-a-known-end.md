# The stream ID ignored a known end

- **Found by** a model that tested 0.5.0 and wrote none of the code, and by a seeded history.
- **Symptom.** After the servers lost their state, the real broadcast continued a rehearsal's counts. In Encoder 40300213 viewers counted an interruption that was none.
- **Cause.** A run that restarted above a higher announcement ignored that it was an end. In the history, a standby with a higher epoch ignored the ID of a new stream with lower numbers, and stated a restart of the encoder for the ended stream's segments.
- **Fix.** An end in the higher version starts a stream. A feed adopts any stream ID that follows its position.
- **Test.** `TestRunAboveAnEndThatOnlyACoordinatorKnowsStartsAStream`, `TestStandbyAdoptsALaterStreamWithLowerNumbers`.
- **Cost.** None.
