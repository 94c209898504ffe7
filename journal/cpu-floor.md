# The floor of a member's CPU time, and its buffers

## Problem

Over portable TCP a member needed 1.3 times libtorrent's CPU time, where the aim was half, and over QUIC 52 s/GB against an aim of 35
([portable-transport.md](portable-transport.md)). Its buffers were bounded only for each connection.

All figures are of real processes on eight cores of a 2.1 GHz virtual machine whose other cores were busy: 32 members of `long-80`
without crashes, 400 MB in memory, the portable transport. The same build and setup gave 25.7 s/GB on an earlier machine and 18.8 on this one, so
compare only within this entry.

- **Whole:** the complete job, per byte received.
- **Steady:** 8 or 12 s from the 16th second, per byte sent. Repeats differ by up to 6%.
- **Slow:** 8 s of a swarm in which every link has 20 Mbit/s.

## Profile

`perf` with the kernel, steady setup, in s/GB:

| Cost | Before | After |
|---|---|---|
| SHA-256 | 3.5 | 1.0 |
| AES-GCM, and checksums or tags of blocks | 1.0 | 1.5 |
| Copies in user space | 1.1 | 1.3 |
| Files: reads; the write | 1.1; 0.6 | 1.0; 0.7 |
| TCP in `read` and `write` | 1.2 | 1.3 |
| Soft interrupts and traffic control | 1.1 | 1.2 |
| Go's monitor thread, scheduler and poller | 3.0 | 1.7 |
| The sessions' own code, window polls, other system calls | 2.4 | 2.6 |
| Rounds, ledger, store commits, collection and the rest | 0.8 | 0.9 |
| Tracing | 0.1 | 0.1 |
| All | 15.8 | 13.3 |

**The lab's share** is at most the soft interrupts and the tracing: 7 to 10% for Pollen and 21% of libtorrent's 14.4 s/GB. Removing it would widen the gap.

A member at 20 Mbit/s woke about 80 times for each MB, at about 55 µs each in the runtime alone, and polled its windows more than five times for each write.
Rounds and ledger commits cost about 40 µs for each swap. A sync is nearly free in memory, so nothing here measures a disk.

## The floor

A Go program of 35 lines ran in place of the members, on the same links. It has ten TLS connections, reads a file and writes to each in turn
from a timer, wakes once for each write that it receives, computes one SHA-256 and appends to the file. It has no swaps, delay feedback, syncs or read-back,
and it is told its link's rate, so no queue forms. It is not in the history.

| Slow setup, one run each | CPU s/GB |
|---|---|
| That program, with writes of 64 KiB (28 ms of the link) | 8.8 |
| With writes of 256 KiB (110 ms, more than the whole allowance for added delay) | 5.8 |
| libtorrent, with its origin | 18.4 |
| Pollen before; after | 23.0; 19.7 |

**Encrypting, hashing and storing the bytes, with nothing else, already takes 48% of libtorrent's time.** libtorrent does not encrypt or read back,
and it kept the routers' 100 ms queues full. Half is therefore out of reach for a program that also paces and swaps.

## Changes

| Change | Steady CPU s/GB without | With | Kept |
|---|---|---|---|
| Hash each byte once (with the shared buffers) | 15.2 | 13.3 | **yes** |
| Waits that end with other wake-ups (with the shared transport buffers) | 15.1, 15.1, 15.0, 15.3 | 13.3, 14.1, 14.1, 13.7, 13.7 | **yes** |
| The same on four cores, where a wake-up seldom finds an idle one | 12.0, 12.7 | 11.8, 12.1 | |
| Writes of up to 16 blocks whatever the pair's rate | 15.2 | 14.5 | no: fast links were 84% used, not 93% |
| Also 52 ms of the uplink in a write; 120 ms | 15.2 | 12.9; 13.2 | no: 500 drops from full queues, not 29 |
| Writes of 6 blocks, not 4 (slow setup) | 19.7 | 19.5 | no |
| Rounds three times as long, so swaps and syncs in larger groups | 13.7 | 12.8 | no: 50 Mbit/s links were 96% used, not 99%, in one run on busier cores |
| QUIC: read every 20 ms, not 10 | 28.4 | 28.4 | no |
| QUIC: reuse a datagram's source address | 28.4 | 28.4 | no |

**Hashing once.** A block was hashed on receipt, before its upload and in the read-back of its file. It now gets a GMAC under a random key on receipt, and the other two
compare that: 5.1 GB/s against 0.74 (`BenchmarkRecognizingAPiece`). An upload also needs the block hashes, so both are in a scratch file of 0.3% of the pack; in memory they would take 140 MB.
The tag is computed before the hash, and not when the piece is written, or it would vouch for a bit that flipped in memory meanwhile. A CRC
would be faster, but "complete" would then rest on 32 unkeyed bits. Slots at the piece's index were a mistake: exFAT fills the gap with zeros. Pieces of one block gain nothing and have no tags.
[peer-cost.md](peer-cost.md) had rejected this by arithmetic that left out the read-back.

**Shared wake-ups.** A poll may occur 15 ms early and an admission 15 ms late, so input usually ends the wait before the timer does. Context switches fell
from 390 to 270 for each MB. The guess had been a gain of 20%. `BenchmarkHomeRouter -short` added 67 and 68 ms at p95, against 69 and 67 ms; its p99 rose from 109 and 119 ms to 142 and 146.
Four early steady runs with this change used the 20 Mbit/s links only 93 to 97%. That was not explained, did not recur on four cores against the old build, and does not show in the whole jobs.

**QUIC** spends 38% of its time in quic-go's own code for each packet and 7% in its UDP calls. Its configuration has no setting for acknowledgements or pacing.

## Memory

Over QUIC a session held a whole piece and its frames for the duration of a write, and a TCP session 72 KiB while it waited for input. Buffers now come from one pool with
size classes, and a write's blocks return to it once they are encoded. Partly received pieces are the largest part that remains, 2.6 MB on average. They are limited to 8 MiB, and the
excess goes to a file; that matters with 1 MiB pieces, and costs nothing below the limit.

**A mistake:** spooled pieces have no tags, and at first stayed in memory for their whole upload. The first seconds then set the peak, 18.2 MB in the median and 44 MB at most,
because a member that hardly allocates collects only every few seconds.

## The punch on Windows

Microsoft's tables allow a second bind when both sockets set `SO_REUSEADDR`, and `ConnectEx` may report the conflict of a wildcard bind late, as `WSAEADDRINUSE`. The code agrees with both.
The same page calls the delivery of connection requests to a shared port indeterminate, so the case of one listener and connected sockets is not promised. KB 3039044 describes `WSAEACCES` for a port in an excluded range.

Wine 8 refuses to bind beside a listener, but lets outbound sockets share a port. The test therefore moves the listener away, and a forwarder stands in for two NATs: the punch then succeeds
with the Windows build. With the listener in place the pair falls back to QUIC. Reading that fallback showed that its dials from free ports were all counted as one router entry; that is fixed.

## Result

Whole jobs. Every member completed, without a violation. The host took about 4% of the CPU time in the last runs, and the new builds also contain unrelated changes.

| | Seeds | CPU s/GB | Anonymous MB p50 | p99 | Stretch p90 |
|---|---|---|---|---|---|
| TCP, before | 1 | 18.8 | 15.1 | 20.4 | 1.28 |
| TCP, after | 101, 102 | 15.9, 14.8 | 15.4, 13.9 | 19.7, 17.9 | 1.28, 1.29 |
| libtorrent | 1, 102 | 14.6, 14.9 | 19.0, 18.2 | 22.4, 21.7 | 2.13, 1.84 |
| QUIC, before | 102 | 38.0 | 17.8 | 36.5 | 1.23 |
| QUIC, with the mistake above | 1, 101 | 33.6, 32.6 | 21.3, 19.8 | 30.4, 32.1 | 1.29, 1.17 |
| QUIC, after | 102 | 36.9 | 16.7 | 25.0 | 1.44 |

Seed 101's TCP run had a heap profiler. Here p90 is that of the 100 Mbit/s members, which have too few partners in a swarm of 32. The 1.44 did not recur as
lower link use in two steady pairs, which also showed no clear gain in QUIC's CPU time. With 4 KiB pieces (120 members, two seeds) CPU time and stretch are unchanged.

## What remains

- With 1 MiB pieces nothing was gained in the steady setup (20.6 against 18.6 s/GB, 37 against 40 MB; a first pair on a disturbed machine gave 50 against 30). Some members still lacked the file table there,
  and until it arrives a member hashes a whole piece for each write, as it did before. Tags for the spool would remove that.
- `check-disks` with 256 KiB pieces has no violation, but its median stretch was 2.5 and 2.7 against 2.0 and 2.1. Three earlier pairs were equal. Damage is now found during an upload and not before it, which may be the cause.
