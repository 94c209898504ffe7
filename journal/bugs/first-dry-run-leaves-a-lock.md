# The first dry run of a bucket's URL left a directory and a lock file

- **Found by** a model, while it moved the downloads to a staging directory.
- **Symptom.** `state/sources/HASH` stayed after a dry run or a refusal, also for each mistyped URL.
- **Cause.** The command creates the copy's directory to lock it, and removed only the staging directory.
- **Fix.** It removes the directories that it has created, if they are empty. A process that then gets the deleted lock file tries again. Windows cannot delete the open lock, so that file stays there.
- **Test.** `TestUnsignedFirstPublicationFromABucketLeavesNoPath`. The earlier test compared only the files of a second publication.
- **Cost.** None.
