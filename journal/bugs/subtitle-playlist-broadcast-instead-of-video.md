# Subtitles were broadcast instead of the video

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** In a directory without a multivariant playlist, viewers got WebVTT segments and no warning.
- **Cause.** The newest playlist was taken, whatever its segments held.
- **Fix.** A playlist with video is preferred, and subtitles alone are refused.
- **Cost.** A lookup in a directory with several playlists reads a segment.
- **Test.** `TestSubtitlesAreNotTakenForTheVideo`
