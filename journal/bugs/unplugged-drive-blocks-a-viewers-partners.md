# A viewer with an unplugged output drive got no partner, and was told that its download was too slow

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** No segment played in 2 minutes, while the other seven viewers played.
- **Cause.** It had open swaps of the pack with all of them. A pair's log is sequential, so those precede any swap of the stream.
- **Fix.** The viewer names the cause and the drive. Skipping the open swaps would write them off, and could exhaust the pair for good, so the pair still waits: the protocol lists that as a limit.
- **Test.** `TestStreamThatAnOpenSwapOfAnAbsentPackBlocksIsReported`
