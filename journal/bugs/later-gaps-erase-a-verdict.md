# The 32nd restart after the deadline erased the verdict

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "Target missed" became "undetermined".
- **Cause.** The list of gaps had 32 entries, and then joined the oldest two with the time between them.
- **Fix.** Ranges are joined only if they overlap. A restart is no gap any more, so the list needs no limit.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** None.
