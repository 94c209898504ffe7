# A dashboard's file of over 2 GiB was discarded

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** By reading: it was saved, and renamed to `dashboard.damaged` at the next start. That takes 540,000 members with 33 packs.
- **Cause.** Only the reader had a limit.
- **Fix.** The limit is gone, since the writer has held the same bytes in memory.
- **Tests.** `TestStateOfOverTwoGigabytesIsLoaded`
- **Cost.** None.
