# One failed save kept a scheduled takedown from applying offline

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** On Windows another program read `mesh` for 3 s while the takedown arrived. The member was killed 15 s later, started offline after its time, and kept the film.
- **Cause.** The rename was tried once, and the next save came up to 5 minutes later.
- **Fix.** The rename is retried for 2 s, and the save of a new catalog after a second, with a backoff that keeps a full disk from filling the log.
- **Test.** `TestFailedSaveOfANewCatalogIsRepeatedSoon`
- **Cost.** None.
