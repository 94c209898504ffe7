# A dry run overwrote the origin's copy of a published film

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A new cut was uploaded over an object, and `publish URL --dry-run` ran in the directory of `serve`. The published film was then nowhere, and no member could finish. A refusal or a failed download did the same, and withdrawn objects were deleted too.
- **Cause.** The command filled the copy that the origin serves before it checked or signed anything.
- **Fix.** The command builds the version in a staging directory, and the copy takes only files of a signed version. A pack that is new to a URL is refused if it would replace a file of another pack from there. [The decision](../staged-publication.md) has the options.
- **Test.** `TestUnsignedPublicationFromABucketChangesNothing`, `TestPublicationThatIsKilledAfterItsEntryIsCompleted`, `TestFailedDownloadKeepsTheServedFilesAndItsProgress`, `TestMistypedPackNameReplacesNoServedFile`, and `TestBucketOfAGroupIsNotPublishedToEverybody` for the guard that compares directories.
- **Cost.** A publication after a dry run or a refusal downloads the changed objects again. A hard link changes a file's ctime, so a local origin verifies the pack again in the background.
