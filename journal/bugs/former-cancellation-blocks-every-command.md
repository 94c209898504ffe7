# A cancellation in a catalog of 0.4.0 blocked every command for good

A model that tested 0.5.0 and wrote none of the code found it. The backup had a takedown that was cancelled later. Each `recover` succeeded, and the next command asked for another.

**Cause:** the join keeps the takedown, so the result never superseded that catalog, and nothing else recorded the join.

**Fix:** the snapshot lists the sequence numbers of the joined catalogs from before the log.

**Test:** `TestLaterCatalogFromBeforeTheLogIsJoinedOnce`.

**Cost:** One optional field of the snapshot.
