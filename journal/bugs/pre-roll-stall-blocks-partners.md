# An outage of 10 s in the pre-roll cost a viewer the first minute

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The viewer missed the first 10 segments, and was told that its download was too slow.
- **Cause.** A stall counted as "delivered no piece" below the nominal piece size, but pieces of the pre-roll have 64 bytes. Both sides then refused each other for 64 s. One table of refusals served all contents, so a pack's also barred the stream.
- **Fix.** The session counts whole pieces, and each swarm has its own refusals.
- **Cost.** A partner that stalls on purpose gets one session for each content, not one in all.
- **Tests.** `TestStallAfterShortPiecesIsNoRefusal`, `TestRefusalForAPackDoesNotBarAStream`
