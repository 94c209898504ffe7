# A stalled copy over a finished film becomes an edit

It remained after [an earlier fix](copy-over-finished-film-duplicates-it.md), which guessed from the modification time whether a copy was running.

**Fix.** Linux refuses a read lease while any process has a file open for writing. A file that is too short now counts as locked for as long as that lasts, as it does on Windows. On the real programs a copy that stalled for 20 s ended at its path, and the film was repaired once an abandoned one was closed.

It covers the member's files on ext4, XFS, Btrfs, F2FS and tmpfs.

## Where no writer is visible

On macOS, exFAT and NFS a stalled copy equals an abandoned one, which must be repaired.

| Option | Result |
|---|---|
| A longer timeout, or keeping the path until the repair is whole | The same guess, later |
| Append the missing bytes in place, as the copy would | Corrupts a copy of another cut with the same beginning |
| Delete an edited file that equals the film | The member may have saved it under that name |
| **Record the displacement of a short file, and undo it once the file has the pack's contents** | Chosen |

The file returns as the member's own, in place of the repaired one if that is finished, so no byte of the member's is deleted. What was fetched during the stall cannot be saved. Its entry in the written list ends before the rename, so a crash leaves a download unlisted rather than the member's file listed.

**Tests.** `TestStalledCopyOverAFinishedFileIsNoEdit`. `TestStalledCopyOverAFinishedFileGetsItsPathBack` replaces `TestKnownIssueStalledCopyOverAFinishedFileBecomesAnEdit`.

An independent review found the replacement test as strict as the expected failure: it has the same setup, and requires the right final files with and without an edit.
