# A hold in a late catalog of 0.4.0 was ignored

A model that tested 0.5.0 and wrote none of the code found it. The hold followed the backup, and a member brought its catalog after `recover`. The server stayed ready, and released the film at the former time.

**Cause:** a catalog from before the log counted as covered if the current one superseded it, and that test sees no hold.

**Fix:** each snapshot records the sequence number of the migrated catalog. A higher one from before the log is an orphan until a recovery joins it. A log that 0.5.0 has migrated lacks the number, and keeps the former test: guessing it would make members' ordinary earlier catalogs orphans (`TestLimitLogThatVersion0_5HasMigratedMissesALateHold`).

**Test:** `TestLaterCatalogFromBeforeTheLogIsJoinedOnce`.

**Cost:** One optional field of the snapshot.
