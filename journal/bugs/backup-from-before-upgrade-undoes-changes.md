# Recovering a backup from 0.4.0 undid changes since the upgrade

A model that tested 0.5.0 and wrote none of the code found it. A scheduled release was held, and a pack's audience narrowed again, although a server had the whole log.

**Cause:** the backup was migrated a second time, and merged as a fork in which every value had changed.

**Fix:** nothing is migrated if a server's log continues the backup's catalog. Its `pollen.toml` then counts as unedited. Deriving the ID of entry 0 from the files was rejected: two different entries would share it. If no server answers during `recover`, the second migration still happens, and the servers' log is the losing branch of an ordinary fork, whose loosening is dropped and named.

**Test:** `TestBackupFromBeforeTheMigrationTakesTheServersLog`.

**Cost:** None.
