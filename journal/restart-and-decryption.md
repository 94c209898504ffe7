# Hashing and decrypting at the disk's speed

Figures are real processes on 32 quiet cores, of which a member uses 8, and a disk that reads 3-4 GB/s and rewrites 2.6 GB/s with a sync every 32 MiB.

## A restart

It hashed everything on one core, since cores followed the link's rate, and a new file waited behind the pack. Files at their final paths now have their own batch, which runs only while no other file waits.
That alone decides a new file's time: 2.0-2.5 s before with 2 GB, growing with the pack, and 0.06-0.08 s now.

| Time to "complete" ÷ the disk's read time, 2-6 GB | Result |
|---|---|
| One core | 3.4-3.8 |
| Eight cores, keeping the timer slack of 4 ms | 2.3-2.6, and 3.6 with longer steps |
| Eight cores with the default slack | 1.8-1.9 |
| The same, each worker reading runs of 4 MiB (e6add49b) | 1.8 |
| The same with steps of 256 MiB; with 16 workers | 1.8; 2.1 |
| Reading one byte of each piece of the next step | 2.3 |
| `POSIX_FADV_WILLNEED` for the next step, in ranges of 2 MiB | 1.6 |
| **The same for each piece, from four threads** | 1.45 with 4 GB; 1.2-1.6 with 2 GB |

The first wrong guess was that long tasks need no short timers. The second was that the barrier after each step idled the disk; longer steps changed nothing. The times were the sum of the disk's and the cores', which only a prefetch overlapped.
It costs about half as much CPU time again as one core, and exists only on Linux. The run with 48 GB exceeded its time limit of five minutes, which included the download and the comparison, so that size is **not measured**.

## A release

A batch of 32 MiB is read and sampled, logged, decrypted and synced. The roofline is the disk's rewrite of 1.125 copies, 2.3 GB/s, or 3.3 CPU s/GB on eight cores, 2.4 GB/s, if nothing took turns.

| 1-3 GB | MB/s |
|---|---|
| Before | 255-290 |
| All cores, the next batch read meanwhile, writes started every 8 MiB | 265-296 |
| With the default timer slack | 414 |
| **With the buffers of the log reused, and the heap setting of a fast link** | 712-830 |

The parallel version gained nothing at first, and the disk was blamed, whose first writes to a file run at 320 MB/s. Timing each phase showed two thirds in writing the log: 12 MB of garbage for each batch, on a heap of about that size.
`GOGC=400` reached 819 MB/s for 244 MB of memory; reusing the buffers needs 90 MB, against 44 MB before. A batch that was read ahead cannot be outdated, for the reason that a log can be replayed.
Tagging the ciphertext would save the second SHA-256, and was not needed.

## What a kill loses

An origin sends without requests, so the backlog limit of the swaps did not apply. Its pieces now wait while 48 MiB await a commit, and as much can be in the running one.
With each sync delayed by 300 ms, the worst of three kills lost 204 and 464 MB before, and **72 and 94 MB** after. The socket's buffer is not counted.
Without that delay the old program lost only 4-17 MB, so the first benchmark showed nothing. A download of 2 GB took 6.7-7.3 s with and without the limit.
