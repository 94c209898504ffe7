# An upgrade during a stream hid the misses of its downtime

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A broadcaster of 9608cf5 was killed, and the current one started 14 s later. A viewer lacked three segments and counted none, as after a restart of 9608cf5 itself.
  After a restart of the current release it counts all three.
- **Cause.** Version 2 of the `sequence` file has no position in the encoder's playlist, so `findGap` has nothing to compare with.
- **Fix.** That release wrote the file and signed a checkpoint with each chunk, so their times stand for the position. The downtime then counts by time, as for another encoder.
  The origin's checkpoint tells whether the stream had ended.
- **Cost.** The file does not record the end. If no origin has the checkpoint, a first start within two minutes of a finished stream counts the time between as missed.
- **Limit.** Segments that the earlier release had itself dropped before its last chunk left no record, and stay uncounted.
- **Tests.** `TestUpgradeDuringAStreamCountsTheSegmentsOfItsDowntime`, `TestCheckpointOfAnEarlierReleaseShowsWhetherSegmentsAreOwed`.
