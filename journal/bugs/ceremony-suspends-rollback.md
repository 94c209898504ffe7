# An announced ceremony suspended a rollback

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** A build without a coordinator that was accepted 15 to 18 minutes before a ceremony stayed throughout it.
- **Cause.** The rollback used the condition of an update, which also waits for expected viewers.
- **Fix.** It waits only for a film or a stream that is playing (`HasPlayer`).
- **Test.** `TestAnnouncedCeremonyDoesNotDelayARollback`.
- **Cost.** A restart of some seconds can fall into the 15 minutes before a ceremony.
