# Some restored directories reuse a member number

The documents admitted it. A directory that does not know that it is a copy signs, if no server knows better.

**Fixed:** a backup without the checkpoint now counts as a copy, and each signature empties the replaced checkpoint, which invalidates a backup of hard links. Tests: `TestBackupWithoutACheckpointRefusesToSign`, `TestBackupOfHardLinksRefusesToSign`.

**Fixed later:** a disk image or a snapshot restores every file with its ID, so nothing on the disk tells it from a restart. A [marker in memory](../operator-state.md#disk-images) does, with or without a reboot. Test: `TestRestoredDiskImageReusesNoMemberNumber`.

**Failed attempt:** a random range for each call of `AddMembers`. It ended the reuse, but the 724th call failed with "no member numbers are left", the catalog had grown to 12 kB, and the first member was not number 1. A range after each reboot would miss a snapshot, which needs none.

**A rolled-back bucket** went unnoticed while no server answered, because a directory with a bucket kept no checkpoint. It now records its last entry (`TestRolledBackBucketRefusesToSign`; also seen on SeaweedFS, by deleting the last entry).
A directory that did not sign the lost entries has the same input as if they had never existed (so it now [starts a range of its own](bucket-rollback-reuses-member-number.md)).

**Ranges ran out**, after 650 reboots, and on macOS and Windows an image had the markers. [Both are fixed](../member-numbers.md). Continuing a range because a server answers was rejected: that server may run from the same image.
