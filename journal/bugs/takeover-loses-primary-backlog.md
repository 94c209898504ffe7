# A takeover lost the primary's backlog uncounted

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The primary was killed after a burst from the encoder. Segments 4 to 8 were lost, with `missed_count` 0.
- **Cause.** The standby kept only its newest segment, and assumed that the primary was level with it.
- **Fix.** The standby keeps a backlog and continues after the primary's position. See [segment-identity.md](segment-identity.md).
- **Cost.** The standby holds the media of its fresh segments.
- **Test.** `TestTakeoverContinuesAfterThePrimarysLastSegment`
