# A viewer's counts restarted from zero after a full disk

Live history 807505 showed it, and a model that tested the live stream and wrote none of the code traced it. The disk was full from the viewer's start until 0.5 s before a crash. A failed write was repeated only when the counts next changed, and an empty file passed for reserved space.

A failed write, the first one included, is now repeated every 250 ms. Tests: `TestCountsAreSavedOnceAFullDiskHasSpace`, and that history as a fixed seed.

**Still open** if the disk has had no room for 40 bytes since Pollen's first start: the file is otherwise overwritten in place. Such a viewer plays nothing and says why, but the next process has nothing to read. Its disk equals that of a first start, which owes no segment, so only a copy of the counts on a server could tell the two apart. `TestKnownIssueCountsAreLostIfTheDiskWasAlwaysFull` shows it.
