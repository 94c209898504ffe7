# A restarted origin failed `/readyz` while a `publish` downloaded

- **Found by** a model, while it fixed [the loss of a signed version's files](origin-deletes-files-of-signed-version.md).
- **Symptom.** The origin served members, but reported that it was copying until the command ended. A takedown during the download had the same effect on a running origin.
- **Cause.** It set that fault before every check of its copy, and the check needs the lock that the command holds.
- **Fix.** It sets the fault only if the copy's saved index lacks a needed file, or the file's size or time differs. That reads no bucket and takes no lock.
- **Test.** `TestOriginThatStartsDuringAPublicationIsReadyOnlyWithAWholeCopy`
- **Cost.** One more `lstat` for each file at each copy.
