# `publish --dry-run` migrated a directory of 0.4.0

A model that tested 0.5.0 and wrote none of the code found it. The running server lost its embargo keys, and 0.4.0 could no longer sign there. Any refused command did the same.

**Cause:** the migration ran when a transaction began.

**Fix:** a transaction starts from entry 0 in memory, and stores that just before its own entry. Migrating after the action and then repeating it was rejected, because `publish` would hash and ask twice.

**Test:** `TestRefusalAndDryRunMigrateNothing`.

**Cost:** None.
