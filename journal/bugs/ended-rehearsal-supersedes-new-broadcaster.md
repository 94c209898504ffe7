# An ended rehearsal superseded a new broadcaster

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** After a rehearsal with a takeover, a broadcaster that started before the server exited with "another broadcaster has taken over".
- **Cause.** Without an origin its epoch came from the wall clock, below the takeover's, and it yielded to any higher epoch.
- **Fix.** A checkpoint states how long its run has lasted. A broadcaster that started later starts again above it, once.
- **Cost.** A few bytes in each checkpoint.
- **Test.** `TestBroadcasterThatStartsBeforeTheOriginReplacesAnEarlierRun`
