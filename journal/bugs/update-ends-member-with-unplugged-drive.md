# An update ended a member that waited for its drive

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The build's download recreated `.pollen` in the empty mount point, and `join` exited after the trial. Its next start downloaded to the wrong disk, and confirmed a takedown although the drive had the film.
- **Cause.** The build's directory was created with all parents, a resumed member did not wait for its state, and any entry made the mount point pass for a used directory.
- **Fix.** The build creates no ancestor of the state. A member that has run before waits for its state. A directory with only hidden system files, or `.pollen` without a marker, counts as empty.
- **Test.** `TestMemberLocksItsStateAgainAfterItsDriveReturns`, `TestInvitationDoesNotRestartADownloadThatHasDisappeared`
- **Cost.** None.
