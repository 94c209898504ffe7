# A rehearsal's audio playlist stopped the broadcaster

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** 4 of 44 broadcasters exited with "the video has no audio track".
- **Cause.** A lookup between the first writes of the video and the audio took the rehearsal's audio playlist for stopped.
- **Fix.** A playlist is stopped only once another variant has had two segments without it.
- **Cost.** None.
- **Test.** `TestLeftoverAudioPlaylistIsAwaited`
