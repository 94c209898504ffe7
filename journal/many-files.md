# Downloading many small files

## The problem

60,000 files of 600 MB took 31 s from one origin over loopback, and 600,000 a calculated 16 minutes. The targets were 8 s and 60 s, with every sync and read-back kept.

A profile showed the cause, which was not the disk. A batch of hashing ended at 16 pieces, but counted a shared piece once for each of its files. So a step finished 16 files, hashed their piece again,
made a commit, loaded and verified the identity, and scanned all files twice. The download's rate stayed under 40 MB/s, so all of it ran on one core.

## Roofline

A bare program with 8 threads, on 32 quiet cores and ext4 without a journal, for 60,000 files of 10 kB: creating 1.8 s, one sync 0.6 s, reading 0.45 s, renaming 1.1 s, in all **4.1 s**.
Creation takes the lock of one directory, and Linux serializes renames between directories, so more threads do not help. Scaled to 600,000 that is 41 s, which was not measured.

## Each change

Real processes, 60,000 files, one run each on four cores of an overloaded machine, so trust the CPU time more.

| After | Seconds | CPU seconds |
|---|---|---|
| Nothing | 44.3 | 24.0 |
| 6b1e4011: a shared piece counts once; no scans; a finished file counts as 64 KiB when cores are chosen; the record's changed pages | 29.6 | 15.3 |
| d607268e: 64 renames for each lock, concurrent `lstat` calls, stamps in runs, a list for the handle cache | 22.6 | 12.4 |
| 80352ff8: `syncfs` | 23.8 | 11.7 |
| d54e80b8: no size of absent files, no second decoding of the written list | 20.0 | 10.8 |
| 032390de: final paths are inspected concurrently | 21.6 | 11.8 |

The parts of 6b1e4011 were not measured apart. The record's pages matter only for a large record: at 1.9 million pieces a commit wrote 271 kB, and now writes at most 8 KiB for each piece.
032390de was meant for 600,000 files, where a profile put 41% of the store's serial work in the load. It gained nothing there either: 68.7 s before and 70.9 s after, on a host that was busier.

On the quiet machine, alternately: 32.4, 27.2 and 33.0 s before, and **5.2, 5.6 and 6.2 s** after. **600,000 files take 69-71 s**, which misses the target, with 614 MB of memory.
One goroutine still syncs, hashes and renames in turn. Overlapping those would need a second owner of the files' states, and was not tried.

## The load, and the second read

Timers around each phase of the store's goroutine, with 200,000 files of 2 GB on tmpfs and three cores, showed where its 16.3 s went: the load and the first scan 4.5 s,
the read-back 4.1 s, renames 3.5 s, and stamps 1.6 s. The load made three `lstat` calls for each file and the scan a fourth, all in directories that it had just created empty.
Making those calls concurrent (032390de, above) had been the wrong remedy. A stamp's checksum opened and read each file a second time.

| After | That phase | Seconds, four alternating runs | CPU seconds, median |
|---|---|---|---|
| Nothing (1c5db1ac) | | 16.7, 16.0, 13.8, 13.1 | 24.1 |
| 2a247bbd: one listing shows that a directory is empty | 4.5 s to 1.4 s | 14.2, 13.9, 12.9, 12.8 | 22.1 |
| 21df9932: a file within one piece gets its checksum from the read-back | 1.4 s to 0.4 s | 12.6, 10.5, 12.0, 12.7 | 20.7 |

These are real processes on a heavily loaded machine, so the medians, 14.9 s and 12.3 s, are rough. The listing is used only when it is empty, because comparing names would miss a file on a volume that folds them.
On ext4 the same run took 45 s, of which 31 s were `syncfs` waiting beside other programs' writes. No quiet machine was available, so **600,000 files have not been timed again**.
What remains is serial in one goroutine: the sync, the read-back and the renames, during which piece writes wait.

## One sync for the volume

| | Quiet disk | Disk that others keep busy |
|---|---|---|
| `fdatasync` for each file | 8.5 s | 22.6 s |
| **`syncfs` from 256 files** | 5.2 s | 23.8 s |

`syncfs` also waits for other programs' writes, so it is kept for commits that would otherwise make hundreds of flushes. It hid errors before Linux 5.17, and FUSE does not pass it on, so those keep the former way.
Its descriptor is opened before the first write, because it reports only the errors since then. The simulated disk does not have it, so only real power cuts test it: nine on a loop device, with 20,000 files, lost nothing.

## What went wrong

Renaming a whole commit before writing its stamps widened the time in which a kill leaves a file without one. `FuzzHistoryWithLockedFiles` found it: in a table without digests such a file got an edited name.
Those tables finish one file at a time again.
