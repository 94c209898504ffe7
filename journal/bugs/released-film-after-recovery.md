# Members fetched a released film again after a recovery

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** The unchanged files of a pack whose embargo had ended became a new version, and a complete member fetched 21.8 MB.
- **Cause.** Only the lost record said that the film was encrypted.
- **Fix.** `publish` first builds the pack under the patterns of ended embargoes too. If that gives the signed root, it is the lost version.
- **Cost.** Such a `publish` hashes the files twice.
- **Test.** `TestRecoveredPackKeepsItsVersionAfterTheRelease`
