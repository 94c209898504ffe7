# A file with a bad sector and new timestamps is never replaced

Reading the code showed it. Only its contents tell whether such a file is an edit, so it [counted as locked](read-error-makes-edited-copy.md) for ever.

**Fix.** After 5 minutes in which every scan has failed to read it, it is kept as `NAME (edited).EXT`, like any other damaged file, and the right file takes its path. A takedown names an unreadable file there and is not confirmed. It examines no later edited name, so if the first is taken, the file still counts as locked.

On the real programs, with `strace` failing its reads, the member was complete after 5 minutes.

**Cost.** An error that ends after more than 5 minutes leaves a needless copy. A restart or a pause starts that time again.

**Test.** `TestFileWithABadSectorAndNewTimestampsIsReplaced`.
