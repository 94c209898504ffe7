# A standby replaced a working primary after a partition

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After 1 of 6 cuts of the only origin, the standby took over, and the primary exited, so no standby remained.
- **Cause.** The standby gave the primary half a segment to reconnect, but each side's retransmissions had backed off by several seconds.
- **Fix.** If the origin had no chunk for the whole outage either, the primary gets its length, up to the dial timeout.
- **Test.** `TestPartitionOfTheOriginCausesNoTakeover`.
- **Cost.** A primary that dies during such an outage is replaced up to 10 s later.
