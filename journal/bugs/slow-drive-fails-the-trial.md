# A slow drive failed the trial of a good build

- **Found by** a model that tested members and wrote none of the code, with 6,000 files on a FUSE mount that delays each call.
- **Symptom.** The trial passed its minute. If that of the running build did too, the update was postponed for ever. If it was just quicker, the version was rejected.
- **Cause.** A trial is cancelled after 15 s, but loading a store cannot be, and the trial's overlay makes one call at a time.
- **Fix.** After 30 s the overlay fails every call, so the load ends at once. An error after that time is no failure. A crash or a hang still is.
- **Rejected by reasoning.** A longer timeout, or a heartbeat: the timeout is the former build's, and 0.5.0 has neither.
- **Tests.** `TestTrialFailsForAnErrorOnlyBeforeItsDiskTimeout`, `TestDetachedOverlayDoesNotCallItsBase`
- **Cost.** On such a drive the trial covers only what loads in 30 s. The probation covers the rest.
