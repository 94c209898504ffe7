# A scene cut stopped the broadcaster

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With the manual's settings for OBS, a cut 3 s into the programme made the broadcaster exit. A short last segment after a long one was lost.
- **Cause.** x264 restarts its keyframe interval at a cut, so segments last up to twice the duration, and a first one over 1.5 times was fatal. The wait behind a long segment also counted as staleness.
- **Fix.** Only twice the duration is refused, which still catches a wrong setting. The excess of a long segment extends the age limit of the next. The manual turns those keyframes off.
- **Test.** `TestSceneCutsStopNoBroadcastAndLoseNoSegment`.
- **Cost.** An encoder that is set to 7 s gets only warnings.
