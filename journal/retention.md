# Keeping a member's files

## Problem

Running the first release as its users would showed four losses with one cause: the store treated a file as a container of pieces of the current version.

- Publishing a subdirectory by mistake deleted 1.9 GB on every member in 7 s.
- Deleting or correcting a subtitle took the name from the film that shared a piece with it, for good without a server.
- An edit was overwritten.
- Owed pieces of a superseded version were copied into an archive of 0.5% of the pack. After lost answers any piece may be owed, so larger holdings were written off while they were still on disk.

## Which file of a bad piece is wrong

Only the last option was built.

| Option | Verdict |
|---|---|
| A hash for each file in the table | A new table format, and published packs would still lack it |
| A copy of every shared piece | 6,000 files of 256 KiB are 1.5 GB, 3% of the pack |
| A local hash of each whole file | A second pass over every byte, and sequential, while pieces are hashed in parallel |
| Leave all files in place, and compare each with the right piece when it arrives | Chosen. It needs no state, and repairs and corrections become one case |

## Edit or old version

A withdrawn file gets no further piece to compare. Hashing it would block a mistaken withdrawal of 48 GB for minutes, so a file's size and timestamps are stored when it is verified, and only a file that no longer matches is hashed.

**A wrong guess:** that timestamps and piece hashes are enough. The crash test changed a file's change time by undoing a rename, its neighbour was edited, and the intact file was kept as an edit. Any `chmod` would do the same. The stamp now has a checksum of the file's bytes in its first and last piece.

Damage that keeps the size and the modification time could be repaired without keeping a copy. But tag editors can restore the modification time, so it is kept too.

## Where retained data lives

| Option | Verdict |
|---|---|
| A cache of pieces by hash | Copies the whole withdrawal, and is useless once padding or the piece size changes |
| Rename files into the superseded version's partial directory, and keep its table and record | Chosen. Nothing is copied, and the same files serve owed pieces, so the archive copy is gone |

A file is renamed into the new version only if the tables show no difference. Everything else goes through the existing import, which trusts hashes alone. A changed film therefore costs a local copy, unless the disk has no room for one.

Space is reclaimed as the disk fills. Reclaiming the new pack's size at once would let one mistaken large publish delete everything again.

## Measurements

Three members and a server, real processes on a loaded machine; loopback bytes per member as a share of the pack. The first column is one run with a 1.77 GB pack, the second three runs with 2.06 GB.

| Undoing | 400 MB/s budget; only the origin waits for the import | 20 MB/s budget; swaps wait too |
|---|---|---|
| Same files | 0.0003% | 0.0001-0.0003% |
| One subtitle replaced, after a mistake with 16 KiB pieces | 5.2% | 0.03-0.08% |
| Same files with 64 KiB pieces | 35% | 0.20-0.79% |

**A wrong guess:** that an import outruns the network, so that trading can go on beside it. On loopback it does not. Two things differ between the columns, so the gain of each is not known. What remains is sent before the new table is whole.

## What the tests found

- A kill after a file had left its name, followed by a power loss, brought the name back without its claim. Loading now syncs the rename first.
- A crash in the middle of a displacement, followed by a correction, left the file as a conflict: 5 of 1,500 random histories of corrections, edits and crashes. A migration now recovers the previous version first, and 8,000 histories pass.
- A power loss can drop a stamp that was just written. An edit of the neighbour then keeps both files. That errs on the safe side, and a sync of the stamps in each commit would slow every download, so it stays.
