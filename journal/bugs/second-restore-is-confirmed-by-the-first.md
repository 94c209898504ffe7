# The second restore of one backup passed for a complete copy

- **Found by** a model that tested 0.5.0 and wrote none of the code, from the code. A unit test confirmed it.
- **Symptom.** After a reboot, a restored ledger was an unconfirmed copy. Restored once more, it was verified like an original.
- **Cause.** The first start left a marker with the backup's own last change, and any marker of the ledger confirms a copy.
- **Fix.** An unconfirmed copy writes no marker before its first change.
- **Test.** `TestSecondRestoreOfOneBackupIsStillUnconfirmed`
