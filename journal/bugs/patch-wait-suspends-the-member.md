# A member that waited for its patch applied no Remove and got no other pack

- **Found by** a model that tested the member and wrote none of the code.
- **Symptom.** With 30,000 invitations and 300 kB/s, a correction of 8 bytes left members at `starting` for up to 300 s, without a cause. A removed film stayed, a deleted one was listed as ready, and a second pack stayed queued beside an idle origin. An unfinished film that was playing stalled as long.
- **Cause.** A store without its file table maintains nothing, and the pack counts as needing pieces. That lasted seconds until [the requests were spread](../whole-audience.md). [Takedowns](takedown-waits-for-a-patch.md) were the only exception.
- **Fix.** A store that lacks its table applies removals to the previous version, whether it waits for a patch or trades the table. It uses the removal for a full disk, which needs no loaded pack, after the same wait for owed pieces as any other.
  The list checks that the files of a superseded version exist, because no scan does. After 5 s the status names the wait, and the other packs go first.
  A member whose player needs a missing piece skips the spread. It still takes the turn that an origin names for a large patch, because the budget sets that.
- **Rejected.** Keeping the previous version's store open until the patch arrives would need none of this, but not for a member that restarts meanwhile: once the new version is recorded, the previous one cannot be opened.
- **Cost.** One `stat` for each file and listing, only while a table is missing. In a pack whose files share pieces, such a removal costs up to two pieces again.
- **Tests.** `TestMemberThatAwaitsItsPatchMaintainsItsFilesAndGetsOtherPacks`, `TestMemberThatPlaysAnUnfinishedFilmAsksForItsPatchAtOnce`
