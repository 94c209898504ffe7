# A correction during an unplug ended the member

- **Found by** `TestDriveStateHistories`, in 2 of its first 40 seeds. No earlier history had the state directory on the drive. A model that wrote none of the code then showed it on real processes, with a failing FUSE mount.
- **Symptom.** The member exited with `sync .pollen/pack-1/spool: input/output error`, where it should pause until the drive is back.
- **Cause.** A correction closes the store, which commits what is pending. Of that commit's errors, only a full disk and an absent output directory counted as transient, although a running store survives any.
- **Fix.** Every error of a call on a file does. The next load continues from the durable state, as after a crash.
- **A second trigger.** After the unmount, the next version's store failed to open, and the member found no progress, so it took the directory for a badly chosen one. Any failure while the state's lock is lost now counts as that loss, after which the member waits.
- **Test.** Seeds 5, 36 and 115 of `TestDriveStateHistories`.
- **Cost.** None.
