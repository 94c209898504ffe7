# A standby with a later encoder withheld segments

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** The standby's encoder was started 12 s after the primary's. A takeover lost three segments, and no chunk flowed for 13 s.
- **Cause.** Media sequences within three segments of the time were taken for a delay, and the standby waited off air for the next number.
- **Fix.** The bound is 2.25 segments, and the standby sends padding while it waits.
- **Cost.** An encoder with equal numbers that is more than 9 s behind repeats segments. [No rule is right for both](segment-identity.md#what-remains).
- **Test.** `TestStandbyWithALaterEncoderKeepsChunksFlowing`
