# A cached playlist after a restart replayed segments

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A cache answered a restarted broadcaster with an old playlist, and viewers played 0 1 2 3 4 3 4 5.
- **Cause.** The first playlist was taken for current.
- **Fix.** The new run finds the previous run's fingerprints, and publishes only later segments. See [segment-identity.md](segment-identity.md).
- **Cost.** The listed segments are read once at the start.
- **Test.** `TestRestartedFeedRepeatsNothingFromALaggingCache`
