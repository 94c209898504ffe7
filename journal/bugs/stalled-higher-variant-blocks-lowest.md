# A stalled higher variant delayed the lowest

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** Requests for the higher variant got no answer. The lowest played 13 to 32 s late, with no miss counted.
- **Cause.** Only the timeout of 10 s for each request bounded the wait.
- **Fix.** Higher variants and subtitles must be read within seven eighths of a segment duration.
- **Failed attempt.** With three quarters, a variant that took 3.2 s for each 4 s segment was never broadcast, although it kept up.
- **Cost.** The lowest is up to 3.5 s later while the stall lasts.
- **Test.** `TestStalledHigherVariantDoesNotDelayTheLowest`, `TestSlowHigherVariantThatKeepsUpIsBroadcast`
