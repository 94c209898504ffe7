# A standby ignored a primary whose encoder never started

- **Found by** a model that tested the live stream on the real programs and wrote none of the code.
- **Symptom.** The standby's encoder wrote 15 segments. Viewers played none, and neither log had a warning.
- **Cause.** The standby waited out every pre-roll, which it cannot tell from an encoder that has failed to start.
- **Fix.** It takes over after three of its segments there too, and counts those that are stale by then as missed.
  The primary's encoder may only be late, so a broadcaster that is replaced before its first segment stands by instead of exiting.
- **Cost.** A standby's encoder that starts about two segments or more before the primary's ends the pre-roll, and the two exchange their roles.
- **Tests.** `TestStandbyReplacesAPrimaryWhoseEncoderNeverStarts`, `TestPrimaryWhoseEncoderStartsLateStandsBy`.
