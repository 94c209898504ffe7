# Making a report of "complete" true

## Problem

`pollen status` repeated what the peer had last written. With 6,000 files deleted it said complete until the next scan, a minute apart; after SIGKILL, for the 6 s lifetime of the status file; and after a write through a memory mapping, for good, since only the first write to a clean page sets a timestamp. The record had no checksum, so damage could add held pieces.

## Checking at the time of the report

| Option | Result |
|---|---|
| Hash the files for each report | Reads 48 GB. That is `pollen verify` |
| Scan more often | Shortens the false interval and never removes it |
| `status` asks the peer over a socket | Needs a listener and a credential, and a suspended peer cannot answer. Not built |
| **A fingerprint** of the sizes and timestamps that the files had when they were hashed | Any process compares it with the disk. Chosen |

The page, the report to a coordinator and `--exit-on-complete` make the same comparison inside the peer. The progress line of `pollen join` follows the background scan instead.

A lock on `status.lock` shows that the writer is alive. Probing the state directory's own lock was rejected, because a peer that starts at that moment would be refused.

Real processes, one complete member with 6,001 files and 104 MB, a shared 32-core Linux machine, three runs of each side by side:

| Build | `pollen status` | Idle CPU over 60 s |
|---|---|---|
| Before: a scan each minute | 9-12 ms | 0.12-0.13% |
| Scan after 500 times its duration, and scrub (chosen) | 38-41 ms | 0.47-0.48%; 0.78-0.87% in an earlier set of runs |
| Scan after 2,000 times its duration, and scrub | 39 ms | 0.32-0.35% |

Wrong guess: that only people read the status. The runtime tuner read it every second, and checking for it too cost 2.6% of a core (one run).

## The scrub

A pass at a fixed period suits only one pack size. A fixed rate, 8 MiB every 20 s, covers a small pack in one step and 48 GB in 32 hours. It runs only while the pack is complete; before that, pieces are hashed when they are sent and when their file finishes. Its position is not stored, because every start hashes all finished files. So damage that changes no timestamp can stay unnoticed for one pass.

## Checksums in the record

| Option | Torn write | Damage |
|---|---|---|
| One checksum | Invalidates the record, so a loss of power costs a full rehash | The same |
| Two alternating copies | Safe | Falling back to the older copy silently drops confirmed pieces |
| **A checksum in each 64-byte block** | Each block is old or new | Only the block's 448 pieces are uncertain |

The table has every piece's hash, so uncertain pieces are hashed from the files and none is lost. The same code reads format 1, whose bits cannot be checked, and recovers partial files without a record. It runs before the peer trades: 1.2 s for a destroyed record of 904 MB in the page cache (one run).

## Descriptor limits

The cache of 256 open files ignored the limit, and each resumption filled it again. Caches and worker pools now take a quarter of what the limit leaves after 32, and a cache halves when an open still fails. With 3,000 files and 24 members, six of them limited to 32 descriptors and the server to 64, all completed (one run); the six paused briefly while sockets held their descriptors. With 64 they logged no such error.
