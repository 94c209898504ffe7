# A new pack on a full disk deleted files under another pack's store

- **Found by** the simulated history Pack 8200650.
- **Symptom.** A member sent a piece that its trace had recorded as removed.
- **Cause.** When a pack could not open on a full disk, `ReclaimSpace` deleted the removed files of every pack, and traced the loss of their pieces. An open store still held and owed some.
- **Fix.** It skips the open packs, whose stores apply removals on a full disk too.
- **Cost.** Owed pieces keep their space until their swaps settle, as after any removal.
- **Test.** `TestReclaimSpaceLeavesThePiecesOfAnOpenPack`
