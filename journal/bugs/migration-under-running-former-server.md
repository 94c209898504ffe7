# A command migrated the directory under a running server of 0.4.0

A model that tested 0.5.0 and wrote none of the code found it. That server could not read the new catalog, served a revoked member, and lost the file with its embargo keys.

**Cause:** nothing checked which program the servers ran.

**Fix:** the migration refuses while a server answers with an older wire version, or while one holds a state directory without ever having saved a log there. The second test finds a server that cannot be reached at its public address. A current server now saves even an empty log.

**Test:** `TestNoCommandMigratesUnderAFormerServer`.

**Cost:** Servers must be restarted with the new program before the first command that signs.
