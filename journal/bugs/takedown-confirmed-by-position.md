# A member confirmed a takedown whose digests had changed

A developer found it by reading the code. The stores reported a mask of positions, so digests that a correction added to a takedown, or another takedown at the same position, counted as deleted before they were.

Each list of digests now has its own ID, and a takedown of the reported catalog is confirmed only if every pack has deleted all of its digests. Test: `TestTakedownIsAppliedOnlyWhenEveryPackHasDeletedItsDigests`.
