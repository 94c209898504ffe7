# A stalled copy over a finished film becomes an edit

It remained after [an earlier fix](bug-copy-over-finished-film-duplicates-it.md), which guessed from the modification time whether a copy was running.

**Fix.** Linux refuses a read lease while any process has a file open for writing. A file that is too short now counts as locked for as long as that lasts, as it does on Windows. On the real programs a copy that stalled for 20 s ended at its path, and the film was repaired once an abandoned one was closed.

It covers the member's files on ext4, XFS, Btrfs, F2FS and tmpfs. [Elsewhere](bug-open-in-storage.md) the 8 s still apply.

**Test.** `TestStalledCopyOverAFinishedFileIsNoEdit`.
