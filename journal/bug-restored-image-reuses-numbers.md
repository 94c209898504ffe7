# Some restored directories reuse a member number

The documents admitted it. A directory that does not know that it is a copy signs, if no server knows better.

**Fixed:** a backup without the checkpoint now counts as a copy, and each signature empties the replaced checkpoint, which invalidates a backup of hard links. Tests: `TestBackupWithoutACheckpointRefusesToSign`, `TestBackupOfHardLinksRefusesToSign`.

**Fixed later:** a disk image or a snapshot restores every file with its ID, so nothing on the disk tells it from a restart. A [marker in memory](operator-state.md#disk-images) does, with or without a reboot. Test: `TestRestoredDiskImageReusesNoMemberNumber`.

**Failed attempt:** a random range for each call of `AddMembers`. It ended the reuse, but the 724th call failed with "no member numbers are left", the catalog had grown to 12 kB, and the first member was not number 1. A range after each reboot would miss a snapshot, which needs none.
