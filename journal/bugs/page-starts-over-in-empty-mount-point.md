# The page started over in an empty mount point

- **Found by** a model that tested the fixes of 0.5.0 and wrote none of the code.
- **Symptom.** With its profile on an unplugged drive, `pollen start` made a new identity in the mount point and downloaded the pack there. No release had this.
- **Cause.** The restart after a lost lock passed the invitation again, which made it a first start.
- **Fix.** Only the first peer of an invitation may create its state. The profile's own lock is taken again too.
- **Test.** `TestInvitationCreatesItsStateOnlyOnce`, `TestProfileIsLockedAgainAfterItsDriveReturns`
- **Cost.** None.
