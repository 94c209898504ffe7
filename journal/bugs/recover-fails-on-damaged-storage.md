# `recover` failed on the damage that it was meant to repair

A model that tested 0.5.0 and wrote none of the code found it. The bucket had lost the entry of its snapshot. Every command, `recover` included, failed with "has entries but no snapshot".

**Cause:** `recover` opened the storage before it asked the servers.

**Fix:** it opens a damaged storage as an empty one, and then stores each missing or damaged object of a server's copy. It never deletes a valid entry, and writes nothing if one of another branch is in the way.

**Test:** `TestMissingOrDamagedObjectIsAnErrorUntilItsRepair`, `TestDeliveryHistories`.

**Cost:** None.
