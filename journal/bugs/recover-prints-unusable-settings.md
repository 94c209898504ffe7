# `recover` printed settings that were wrong or did not suffice

- **Found by** a model that tested recovery and wrote none of the code.
- **Symptom.** A second `recover` printed a budget and an assist limit of 0.1 or 4.8 times the configured copies, if the packs' size had changed since the backup.
  If a key had been removed since, or `cost_limit` raised, it refused again after every printed key had been added.
- **Cause.** A catalog has only bytes. They were compared with the copies of the merged packs, and not of those for which they were signed. An unset value was not printed.
- **Fix.** Each limit is converted at the size of its own catalog, and the servers' merge takes the lower limit of a smaller missed pack. A comment names each key to remove.
- **Cost.** None.
- **Tests.** `TestSecondRecoveryScalesLimitsInCopiesToTheMissedPack`, `TestRecoveryNamesTheSettingsToRemove`
