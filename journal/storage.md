# Storing pieces

## Problem

Pieces arrive in random order, some before the file table. Each must be durable before it is announced, disk use must stay within 1.02 times the pack, and a member whose whole job takes 5 s cannot wait for a final copy.

Figures are from real processes on a 32-core virtual machine with ext4. Other jobs loaded it heavily, except where a figure says quiet.

## Where the bytes go

Only the last option was built; the others were rejected by arithmetic.

| Option | Syncs per commit | Verdict |
|---|---|---|
| One pack file, split into files later | 2 | In random order the large files all finish at the end, so nearly the whole pack is copied after the last piece |
| A write-ahead log of pieces | 1 | Writes everything twice. Limited to 2% of a 1,500-piece pack it holds 30 pieces, so the files need syncing almost as often anyway |
| `syncfs` | 2 | Linux only, and waits for every other program's dirty data |
| Straight into sparse partial files | files touched + 2 | Chosen |

Starting the writeback of all touched files before the first `fdatasync` was measured alone with `BenchmarkDownload`:

| | With | Without |
|---|---|---|
| Last piece to complete, 96 MB at 200 Mbit/s, quiet | 42, 45 ms | 60, 64 ms |
| The same, loaded | 48, 57, 83 ms | 64, 69, 76 ms |
| 2 GB unpaced, quiet | 862, 905 MB/s | 903, 926 MB/s |
| The same, loaded | 945, 1,024, 1,092 MB/s | 735, 883, 916 MB/s |

It shortens the tail by about 20 ms; its effect on throughput is within the noise. A sequential write and sync of one file reached 1.6-1.8 GB/s. The store gets about half of that, because writing, syncing and reading back barely overlap when the pack arrives faster than the disk takes it.

**A wrong guess:** that syncs are a large share of a peer's CPU with the 48 GB manifest, so that rarer commits would cut it. In one swarm at 20 Mbit/s, six peers committing every 0.4 s used 4.5-4.7% of a core. Six committing every 10 s used 4.4-4.7% and downloaded 3% less. The interval stays at one trading round.

## One flush for each commit

A commit synced its files one after another. That was invisible on a virtual disk, but with 20 ms for each flush a member committed 50 files a second, whatever its link.

| Option | Verdict |
|---|---|
| Pass each file to the drive, then flush the drive once | Chosen for macOS and Windows. Apple's fcntl(2) guarantees that `F_FULLFSYNC` persists what `fsync` passed to the same device. Microsoft documents `FLUSH_FLAGS_NO_SYNC` as data and metadata without the drive's flush. Neither ran on real hardware; the crash test runs on a model of it |
| The same with `sync_file_range` | It writes no metadata, so a filled hole would not be durable |
| `syncfs` | As above |
| Eight concurrent `fdatasync` calls | Chosen for Linux, which merges concurrent flushes |

Eight real members at 50 Mbit/s, 96 MB in 600 files on ext4, both builds at the same time on four cores of a loaded machine. The lab's delay lets concurrent flushes overlap perfectly, which flatters the change: a drive makes a late one wait for two.

| Flush | Build | Stretch p50, by seed | Stretch p90 | Origin copies |
|---|---|---|---|---|
| 20 ms | Serial | 1.79, 1.79, 1.77 | 2.00, 2.00, 2.08 | 2.94, 2.99, 3.46 |
| 20 ms | Concurrent, with back pressure | 1.17, 1.16, 1.14 | 1.20, 1.35, 1.22 | 1.06, 1.14, 1.07 |
| The disk's own | Serial | 1.02, 1.03 | 1.08, 1.11 | 1.07, 1.07 |
| The disk's own | Concurrent, with back pressure | 1.01, 1.02 | 1.03, 1.08 | 1.06, 1.06 |

In the run with 1.35, the origin got a SIGKILL that the scenario did not contain. Its sender was not found.

**Back pressure.** Blocking `WritePiece` would stop a session's reader, and its partner would drop the member as stalled. So the member declines new swaps instead. A fixed limit is either a minute of work for a USB stick or too little for an SSD, so the limit is one second at the last commit's rate. It was not measured alone: the lab cannot limit a disk's bandwidth.

## Proofs

Storing each piece's proof would cost about 1 kB per piece and one more file to sync in each commit. With the piece hashes in the file table (0.012% of the festival pack) the peer computes any proof from the hashing that it does before an upload anyway. The same hashes tell a correction which pieces to keep without reading them, so a member does not download what it already has while it hashes 48 GB.

## When to read back

Hashing a piece just after writing it would make the end instant, and counting an upload's check as the read-back would save CPU. Both would miss damage to a partial file between that moment and the rename, and the result would be a false "complete". So a file is hashed when it is whole, between two checks of its timestamps. With 600 files in 96 MB that costs 2 of the store's 5 CPU s/GB on tmpfs (quiet, by profile), and part of the tail above.

## What the tests found

The crash test fails each write in turn on a disk that drops or tears what was not synced, crashes again during recovery, and runs through a correction.

- **A kill followed by a power loss lost held pieces.** The killed process had created a directory without syncing its parent. The next process saw that the directory existed and did not sync it either. Loading now syncs the names that it inherits.
- **A restart reread the spool,** because its truncation was not synced.
- Removing the sync of the data, the partial directory, the record, the output directories or the ledger each made a crash test fail.

Reading the code against exFAT found that the space check counted only held pieces. Without sparse files, a restarted peer would have waited for space that its own partial files occupied. Refusing a changed output directory was also wrong, since drive letters change; the store now drops its claims and earns them back by hash.

## Files that are already there

A member that lost its state directory fetched all 368 pieces of a 6 MB pack again. The file table has every piece hash, so only the table is needed.

| Option | Verdict |
|---|---|
| Mark the files' pieces held, and let the read-back withdraw the bad ones | Counts pieces before their hashes match |
| Hash the files in place while loading | Blocks all piece I/O for minutes with 48 GB. A file that shares a piece with a missing one would have to be written to before it is known to be the pack's |
| Feed the valid pieces through `WritePiece` in the background | Chosen. It adds no durable state and never writes to a foreign file, at the cost of writing the pack once |

The space check would have refused the member: it ran before the table, and asked for a second pack's space. It now waits for the table when the output directory is not empty.

Importing 1 GB in 600 files from the page cache took 4.4, 3.9 and 3.8 s (loaded). The copies peaked at 148 to 177 MB; the largest file had 50 MB.
