# A viewer's counts restarted from zero after a full disk

Live history 807505 showed it, and a model that tested the live stream and wrote none of the code traced it. The disk was full from the viewer's start until 0.5 s before a crash. A failed write was repeated only when the counts next changed, and an empty file passed for reserved space.

A failed write, the first one included, is now repeated every 250 ms. Tests: `TestCountsAreSavedOnceAFullDiskHasSpace`, and that history as a fixed seed.

A first start with room only for the ledger and the identity still had no record. On a tmpfs of 144 KiB, a restarted viewer counted 0 of 5 misses. A first start now writes the record before the ledger, and pauses if it cannot, which costs one block and two syncs. Test: `TestFirstStartReservesTheSpaceOfTheLiveCounts`.

**Still open** if the disk has refused even to overwrite that record since the viewer joined, as a full copy-on-write volume may. Such a viewer plays nothing and says why, but the next process has nothing to read. Its disk equals that of a member who was not watching and owes no segment, so only a copy of the counts on a server could tell the two apart. `TestKnownIssueCountsAreLostIfTheDiskWasAlwaysFull` shows it.
