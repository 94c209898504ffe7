# The page showed a still picture for the first fMP4 segment after a takeover

- **Found by** a model that tested the clients and wrote none of the code.
- **Symptom.** After SIGINT to the primary's ffmpeg, the picture stood for 4 s under the label "Live", and the segment counted as on time.
- **Cause.** Inferred: Chromium detects the gap in the audio only after the video's keyframe, and drops the video up to the next one.
- **Fix.** The page calls `SourceBuffer.abort()` before the first append after a discontinuity, if audio and video share a buffer.
- **Test.** `TestPageShowsTheFMP4SegmentAfterADiscontinuity`. An encoder's first segment does not show the bug. The case also passes on the real programs.
