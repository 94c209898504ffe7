# A server of 0.5.0 dropped the shop's larger amendments

A model that tested the fix and wrote none of the code found it. During a rolling upgrade, a buyer was complete without the pack of its group.

**Cause:** the [fix for the log's growth](sales-with-groups-fill-the-disk.md) stored a delta in a field that 0.5.0 skips, and relied on the order of the upgrade.

**Fix:** a server states in each transfer that it reads deltas, and the shop writes whole amendments while one does not. Offering the amended catalog instead was rejected: the next sale gives the server's own catalog a higher number. A server of 0.5.0 that a shop has never reached gets the changes with the next amendment after its return.

**Test:** `TestPusherNeedsWholeAmendmentsOnlyForAFormerServer`, `TestSaleWithGroupsDoesNotRepeatEarlierSales`.

**Cost:** One optional field of `LogRequest`.
