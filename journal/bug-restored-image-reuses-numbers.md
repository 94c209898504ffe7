# Some restored directories reuse a member number

The documents admitted it. A directory that does not know that it is a copy signs, if no server knows better.

**Fixed:** a backup without the checkpoint now counts as a copy, and each signature empties the replaced checkpoint, which invalidates a backup of hard links. Tests: `TestBackupWithoutACheckpointRefusesToSign`, `TestBackupOfHardLinksRefusesToSign`.

**Open:** a disk image or a snapshot restores every file with its ID, so nothing on the machine tells it from a restart. Only numbers that no copy repeats would help. A random range for every invitation, or after every restart, was considered and not built: ranges are 2,000,000 apart, so there are at most 1,000, and members would no longer be numbered from 1. `TestKnownIssueRestoredDiskImageReusesAMemberNumber` shows the reuse.
