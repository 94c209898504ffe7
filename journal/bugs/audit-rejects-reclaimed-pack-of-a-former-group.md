# The audit rejected the deletion of a former group's partial files on a full disk

**Found by** the simulated history Storage 3004976: 25 pieces "lost in a restart".

**What happened.** On a full disk, a member learned that it had left a group, and deleted the partial files of that pack, [as designed](../../docs/design/storage.md#retention).
It crashed before it could save the catalog, so the next process opened the pack again, without those pieces. A member that rejoins the group does the same.

**Cause.** The audit did not know of that deletion. The product was right, and deleted no finished file.

**Fix.** `run.json` lists each absence of a member from a pack's group, and the files that its output lacked when its disk filled. Only their pieces may be missing,
and only if the disk was full after the exit and after the pack's last use. A use after the return ends the absence.

**Failed attempts.** The first rule covered every piece of every group's pack from the first exit on, so it also accepted the loss of finished files, and losses after a return.
Taking a file with all its pieces for finished was too strict: in this history the member crashes 7 ms after the last piece, before it moves the files into the output.

**Test.** `TestPiecesOfAGroupMayBeLostOnlyOnAFullDiskAfterLeavingIt`.
