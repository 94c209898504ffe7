# On disks with slow syncs, a pack of small files took twelve origin copies and missed its deadline

- **Found by** the scenario `slow-disks`, one of [four new audiences](../new-audiences.md). 0.5.0 has it too.
- **Symptom.** 3,000 files, 40 MB, 150 ms for each sync. Of 40 members, 38 to 78% were complete after 110 s, although the slowest link needs 67 s. The origin sent 12 to 14 copies, and more than a whole pack to some members.
- **Causes.**
  1. A commit synced its files eight at a time, which is 53 files a second. The machine had gigabytes of other dirty pages, so [`syncfs`](commit-waits-for-other-programs.md) was never chosen; network shares do not have it at all. Commits took up to 13 s. Nothing is announced meanwhile, so the members counted as stalled, and the origin rescued them.
  2. A stalled member also asks for its reserved pieces, in case their swaps hang. It asked for all that it did not hold, and so for those that only awaited their commit, again and again: 177 of 216 grants in one interval.
- **Fix.** A commit syncs up to 64 files at once, within the descriptor limit. A member names no piece to an origin that its store has accepted. That set replaces the one which was assembled from the granted pieces.
- **Measured** with 8 real members on a loaded machine, one run each, side by side: 75% complete and 12.2 copies before, 100% and 1.25 after. With 40 members all finish too, but [still from 8 to 10 copies](../new-audiences.md#after-the-fix).
- **Cost.** Up to 56 more threads while syncs are slow. An earlier trial had rejected 64 calls for their descriptors, which `LimitOpenFiles` already bounds.
- **Tests.** `TestCommitOfManyFilesSharesItsFlushesAndIsDurable`, now with 191 files in the time that 23 took, `TestStalledMemberNamesNoPieceThatWaitsForItsSync`
