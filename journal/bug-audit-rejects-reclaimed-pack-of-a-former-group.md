# The audit rejected the deletion of a former group's partial files on a full disk

**Found by** the simulated history Storage 3004976: 25 pieces "lost in a restart".

**What happened.** On a full disk, a member learned that it had left a group, and deleted the partial files of that pack, [as designed](../docs/design/storage.md#retention).
It crashed before it could save the catalog, so the next process opened the pack again, without those pieces. A member that rejoins the group does the same.

**Cause.** The audit did not know of that deletion. The product was right, and deleted no finished file.

**Fix.** `run.json` says when a member first left a group. The pieces of a group's pack may be missing at its opening if the disk has been full after that time
and since the previous opening. The histories still compare the output.

**Test.** `TestPiecesOfAGroupMayBeLostOnlyOnAFullDiskAfterLeavingIt`.
