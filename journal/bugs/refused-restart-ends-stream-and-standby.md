# A refused restart ended the stream and the standby

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A primary restarted without `--allow-silent` refused its first segment. Viewers saw the end, and the standby exited with 0.
- **Cause.** The last chunk was signed after any error.
- **Fix.** Only the end of the playlist or a requested stop ends the stream. An error leaves it to the standby or a restart.
- **Cost.** Without either, viewers see the end only after two minutes.
- **Test.** `TestRefusedRestartLeavesTheStreamToTheStandby`
