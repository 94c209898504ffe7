# A postponement by `publish` came after the release

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** A `publish` with a later `--release-at` was still hashing at the former time, so the film opened.
- **Cause.** The new time was signed only with the new version.
- **Fix.** `publish` refuses before it hashes, and names `release --at`, which signs at once ([one account](repeated-publish-undoes-hold.md)).
- **Test.** `TestPublishNeverChangesASignedReleaseTime`
