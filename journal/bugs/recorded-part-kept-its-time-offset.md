# A recorded part kept its time offset

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `NAME - part2.mp4` began at the encoder's time, not at zero.
- **Cause.** The fragments were copied with their decode times.
- **Fix.** Each part is shifted by the earliest time of its tracks. One with separate subtitles is not, because its cues would no longer match.
- **Test.** `TestPartOfAnFMP4RecordingStartsAtTimeZero`.
- **Cost.** One copy of each segment.
