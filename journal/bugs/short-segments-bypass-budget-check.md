# Short segments bypassed the stream's budget check

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A bitrate that was refused in segments of 4 s was accepted in segments of 2 s.
- **Cause.** The size was divided by at least `--segment-duration`.
- **Fix.** It is divided by the segment's duration, or by the shortest spacing of chunks.
- **Cost.** None.
- **Test.** `TestShortSegmentsDoNotHideTheirBitrate`
