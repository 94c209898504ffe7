# A late audio playlist dropped every segment

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** With the audio listed 0.8 s after the video, no segment played in 40 s.
- **Cause.** The ingest waited an eighth of a segment duration for the audio, and then dropped the segment.
- **Fix.** It waits three quarters of a segment duration, with which it still keeps up.
- **Cost.** A segment whose audio never comes holds the next one back for longer.
- **Test.** `TestLateAudioPlaylistIsAwaited`
