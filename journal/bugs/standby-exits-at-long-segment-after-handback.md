# A standby exited at a long segment after a handback

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** After the primary had taken the stream back, a segment of 7 s made the standby exit.
- **Cause.** The first segment of each wait was checked as the encoder's first.
- **Fix.** One goroutine reads the source for the whole process, and refuses only its first segment.
- **Cost.** None.
- **Test.** `TestStandbyThatWasOnAirToleratesALongSegment`
