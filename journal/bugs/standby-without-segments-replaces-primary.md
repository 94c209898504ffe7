# A standby without segments replaced a working primary

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The standby's encoder had stopped, and the primary's link was cut for 8 s. The standby sent only padding, and the primary exited.
- **Cause.** The standby did not check its own encoder.
- **Fix.** It takes over only with a fresh segment that is later than the position, and otherwise logs that it waits.
- **Cost.** A takeover can wait for the next segment.
- **Test.** `TestStandbyWithoutSegmentsLeavesThePrimaryOnAir`
