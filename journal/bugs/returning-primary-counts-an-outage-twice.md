# A returning primary made viewers count the standby's time as missed

- **Found by** a model that checked a record of real processes against the promises, and wrote none of the code.
- **Symptom.** The primary was cut off for 30 s, and a standby with its own encoder took over without a miss. When the primary took the stream back, a viewer that had played all 35 segments counted 16 more as missed.
- **Cause.** The primary went on numbering segments while it was cut off, and saved those ranges. It discarded them only if its whole run had reached no origin. Its next run announced them,
  and viewers could not match them with the standby's, which have another encoder run.
- **Fix.** Once a later run has published another encoder's segments, its checkpoint decides which earlier numbers exist. A feed drops the others when it is superseded, when it starts and while it stands by,
  so a kill in between changes nothing. The counts are then those of a primary that never returned: the gap at the takeover is an interruption.
- **The first form** kept the ranges of the later run's own encoder. Where a shared encoder had restarted, that left a gap in an epoch, which viewers count (encoder history 57102182). It now drops all or none.
- **Rejected.** Cutting at the last receipt of an origin, which would have to be saved with every segment.
- **Test.** `TestReturningPrimaryAddsNoMissForTheTimeOfTheStandby`, whose four cases counted 27 to 29 segments of 22 before. The histories missed it because with two encoders they bound the counts by the numbers that the feeds gave out.
- **Cost.** If no standby covered a part of the primary's outage, that part stays an interruption, instead of becoming a count at the primary's return.
