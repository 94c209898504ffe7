# A replugged drive lost the lock of the state

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After the drive with `.pollen` was mounted again, `status` said `stopped`, and a second process ran on the same ledger.
- **Cause.** The locks were taken once, on the former mount.
- **Fix.** `Run` ends with `ErrStateLost` once the locked file is no longer at its path, and `join` starts a new peer when the state is back ([failed reads](../failed-reads.md)).
- **Test.** `TestMemberLocksItsStateAgainAfterItsDriveReturns`
- **Cost.** While the state's drive is absent, the member is offline instead of reporting a pause. Each return costs a registration.
