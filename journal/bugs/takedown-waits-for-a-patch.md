# A takedown waits for the member's turn for an earlier correction's patch

Open.

- **Found by** a model that tested the servers and wrote none of the code. 0.5.0 has it too.
- **Symptom.** A takedown follows a correction by 6 s. Each of 20 members keeps the file until its patch arrives, for up to 35 s; by extrapolation, 9 minutes among 120,000. None confirms early.
- **Cause.** `applyPatch` runs before the store's loop, and only a newer version ends its wait.
- **Not tried.** Purging the pack by its lists meanwhile, as for a paused one.
