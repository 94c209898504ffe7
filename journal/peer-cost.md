# CPU and memory of a peer

## Problem

At the baseline a lab-200 peer used 33 CPU s per GB and 13.8 MB of anonymous memory. The work that cannot be avoided is
three SHA-256 passes (on receipt, before sending, on read-back), one encryption and one decryption, the socket copies and
a write and two reads of the file. By the profile's shares that is under a quarter of the total. The rest was waking
threads: the Go monitor thread took about 25% and the scheduler with its poller 13%. A peer made 4.3 context switches,
2.6 reads and 1.4 writes per 16 KiB block, because it is idle between any two blocks.

## First round of changes

Each change alone, on a quiet 32-core machine: the first 10 s of lab-200 with 100 members, so start-up is included. Two
runs each; a third was discarded for all rows because the host was stealing CPU.

| Change | CPU s/GB | Memory p50 / p99, MB | Kept |
|---|---|---|---|
| None (one core while the link is slow) | 39.4, 39.5 | 11.5 / 18.3 | |
| All 32 cores, Go's default | 46.6, 50.9 | 14.7 / 24.8 | no |
| Socket calls that bypass the scheduler | 31.9, 33.2 | 11.8 / 17.1 | yes |
| Announcements after the blocks, in the same write | 37.8, 39.0 | 11.8 / 18.9 | yes |
| Writes of 50 ms instead of 25 ms | 37.6, 37.8 | 12.1 / 18.5 | no: it lengthens the router's queue |
| Requests in batches of up to 4 extra pieces | 38.0, 38.0 | 11.5 / 17.9 | no: more pieces are resent after a crash |
| Rate limit on new connections | 37.3, 40.1 | 11.4 / 18.9 | yes, for overloaded machines |
| 350 rounds per job instead of 1,000, commit every 4 rounds | 29.3, 30.2 | 11.7 / 18.8 | yes, with a commit every 2 |
| `GOGC=25` | 38.0, 38.9 | 10.3 / 13.7 | yes |
| Timer slack of 2 ms, set by the parent process | 27.8, 31.2 | 11.5 / 16.4 | |
| All but 32 cores and timer slack | 26.3, 27.7 | 10.1 / 13.7 | |
| The same with timer slack and `GOMAXPROCS=1` from the start | 22.5, 23.4 | 9.0 / 12.7 | |

The wrong guess was that small control packets dominate: both changes aimed at them gained under 4%.

## Roofline

An unshaped peer, which is never idle, needs 4.2 CPU s/GB while it uploads half of what it receives. By its profile, a
GB received and sent would take about 5.3 s: SHA-256 2.0, AES-GCM 0.7, sockets 1.1, files 1.0, copies and the rest 0.5.
Everything above that in a shaped swarm is the price of being idle between writes. On the virtual test machine a wake-up
costs about 30 µs by the profile, and packet processing, the emulated links included, takes a fifth of a peer's time.

## Second round

The same method, on a later commit, with one run for each figure. Repeats of one build differ by up to 2 CPU s/GB. All rows
delivered the same bytes within 1%.

| Change | Against | CPU s/GB | Context switches, machine | Kept |
|---|---|---|---|---|
| None | | 36.4 | 1,650,000 | |
| Timer slack of 2 ms | none | 25.3 | 875,000 | |
| Timer slack of 5 ms | none | 23.0 | 729,000 | yes, as 4 ms |
| Timer slack of 10 ms | none | 22.8 | 668,000 | no: a blocked sync holds the only core for two such periods |
| `SO_RCVLOWAT` at the rest of the TLS record | 5 ms | 21.4 | 624,000 | yes |
| 1,024 open files instead of 64 | the row above | 21.2 | 620,000 | yes, as 256; within the noise, 2.7% of the profile |
| `GOGC=10` | 21.2 and 9.0 MB | 23.7 and 8.6 MB | 725,000 | no |
| Encode a write after its wait in the pacer | memory p50 / p99 of 9.0 / 12.6 MB | unchanged; 8.5 / 10.9 MB | | yes |
| The pacer's timer as a `timerfd`, hidden from the monitor thread | 21.9, 20.0 | 23.2, 19.4 | 706,000, 642,000 | no |
| No write for an announcement alone while a swap is open | 21.9, 20.0 | 21.8, 19.6 | 690,000, 655,000 | no |
| File reads and writes that bypass the scheduler | 21.9 | 21.7 | 619,000 | no: a slow disk would stop the whole process |
| The last three together | 21.9, 20.0 | 19.4 | 565,000 | no |

**The monitor thread** made 76% of a peer's context switches. Any announced system call of an idle Go process wakes it,
and it then polls every 20 µs until the process is idle again. Timer slack turns that into one poll. Threads inherit the
slack, and the monitor exists before `main`. `syscall.AllThreadsSyscall` reaches it, but fails in a binary linked with
cgo, which a plain `go build` produces. So `pollen join` sets the slack and executes itself again. That also starts the
runtime on one core, which saves 1 MB of per-core caches and stacks.

**The low-water mark** gains little in the lab, where a packet holds up to 32 KiB. It should gain more on a real link,
where a block is eleven packets; that was not measured.

A wrong guess: the 2.3 socket reads per block, half of which return `EAGAIN`, looked wasteful. System call entry is under
2% of the profile, and skipping the last read is unsafe with Go's edge-triggered poller.

## Two unshaped peers

`scenarios/throughput.toml` took 12.9 s, perhaps partly for the reason in the next section. The causes, from a log of each peer's state:

1. The first round lasted 1 s, because an unknown link counts as 1 MiB/s. It is now at most 100 ms.
2. The request depth followed the partner's measured rate, which it limited, so it stayed at 4-8 pieces and the pair at
   15-40 MB/s. A sole partner now gets the depth of the whole link.
3. With 32 cores and `GOGC=25`, collection and sweeping took 22% of the CPU time: each cycle emptied the buffer pools,
   and refilling them started the next. A fast peer now has 8 cores and `GOGC=100`.
4. The timer slack stretched the scheduler's 3 µs sleep before it steals a goroutine to 4 ms.

The first three were timed only together: 5.8 s. Restoring the slack on the scheduler's threads gave 4.2 s, against
3.3 s for libtorrent without encryption. The pair now swaps 270-320 MB/s each way. One goroutine decrypts, hashes and writes
a session's blocks, and the pair bound leaves only two pieces to overlap that with the sender's work. Splitting those
stages across cores was not tried: it would add a handoff per block to every slow peer, for links above 2 Gbit/s.

## A trap in measuring

The first touch of a page of a virtual machine's memory is a fault on the host, charged to whoever writes the file. On a
fresh machine libtorrent took 7.3 s for the unshaped pair and on a used one 3.3 s; a peer with the 48 GB manifest took
3.2% of a core and then 2.2%. Write and delete as much data as the run needs before timing it.

## Third round: the cost of a write

Real processes on four cores of a machine whose other cores were busy. The builds of one comparison ran at the same time,
in separate swarms; figures from different comparisons differ by up to 30% and must not be compared.

**Roofline.** A member at 20 Mbit/s made 1,036 context switches in 3 s and used 137 ms of CPU, about 20 s/GB. The 5.3 s/GB of
an unshaped peer leave 100 µs for each switch, cold caches and the emulated links included. Half of libtorrent's 18 to
21 s/GB therefore allows about three switches for each 64 KiB piece. The member made ten, and now makes eight. One write for
each piece already needs three (the pacer's timer, the delay feedback, the rest of the write), before the swap is agreed, the
piece committed or the monitor thread woken. So the target needs writes much longer than 25 ms, or swaps agreed in bulk.

Eleven members at 10 Mbit/s, the first 30 s of 96 MB in 600 files, three seeds. Each row removes one thing:

| Build | CPU s/GB | Gain of that thing |
|---|---|---|
| All changes | 18.6, 17.2, 18.8 | |
| A wake-up for each TLS record, not for the rest of a write | 20.1, 18.5, 20.0 | 7% |
| A scan of the output every 2 s, not every 6 s | 19.3, 18.2, 18.9 | 3% |
| No raw socket calls | 19.9, 18.7, 20.4 | 7% |
| No timer slack | 23.0, 22.7, 22.9 | 20% |

`pollen start` had no timer slack, and now has it. Reading a whole write with one call, and a reused buffer for the edge
checksum, which made 28% of all allocated bytes, were measured only together: 1% and 0.2 MB in one run.

**A wrong guess** was that fewer wake-ups would make the raw calls needless. One run at 20 Mbit/s agreed (14.3 against 14.5), and
they were deleted. At 10 Mbit/s with 256 KiB pieces that build was slower than the old one (17.4 against 16.1), so they are back.

**Longer writes** gain most, and were rejected again. Twelve members at 10 Mbit/s, one run each; the delay is that of the first
minute behind a 1 s queue, with 256 KiB pieces, so its p95 is mostly start-up:

| Blocks in a write | CPU time | Added delay p50 / p95, ms |
|---|---|---|
| 2 (25 ms, rounded up) | | 53 / 257 |
| 3 (50 ms, rounded down) | -12% | 86 / 446 |
| 4 (50 ms, rounded up) | -10%, with 64 KiB pieces | 91 / 374 |

With the kept changes, `BenchmarkHomeRouter -short` adds 43 / 77 ms, against 43 / 78 ms before.

Two more were rejected by arithmetic. Stored block hashes would save the upload's hashing, 5% of the profile, but add a write,
a read and two checksums for each piece. Prefetching the next piece holds one more buffer for each partner, and helps only
a pair that is not limited by its link.

All kept changes together, old and new by seed:

| Swarm | Figure | Old | New | libtorrent |
|---|---|---|---|---|
| lab-200 with 20 members | CPU s/GB | 20.9, 23.1, 25.2 | 19.6, 21.1, 23.5 | 18.0, 18.2, 21.0 |
| | Memory p50, MB | 8.9, 8.8, 8.7 | 8.9, 8.4, 8.6 | 13.7, 13.8, 14.0 |
| | Stretch p50 | 1.107, 1.089, 1.127 | 1.125, 1.096, 1.155 | |
| 16 members at 10 to 50 Mbit/s, 64 MB | CPU s/GB | 28.7, 28.7, 30.3 | 27.2, 28.1, 28.9 | |
| | Stretch p50 | 1.124, 1.104, 1.112 | 1.110, 1.119, 1.111 | |
| The same, 40 ms and 1% loss, cores over 80% busy | Stretch p50 | 1.506, 1.550 | 1.450, 1.495 | |
| Two unshaped peers, 1 GB, alternately | Seconds | 3.6, 4.4, 3.5 | 3.5, 3.5, 3.8 | |

The first swarm's stretch was worse with every seed. The next five runs were made for that reason, and did not repeat it.

## QUIC

With every member behind a router that changes TCP ports, a member needs about three times the CPU time of TCP. `sendmsg`
takes a quarter of it, most of that in the emulated routers. quic-go acknowledged every second datagram, and its pacer sends one
or two datagrams each millisecond. Seven or eight members, 40 ms round trips, whole jobs:

| Change | Path | CPU s/GB without, with | Stretch p50 without, with | Kept |
|---|---|---|---|---|
| Read in bursts 10 ms apart while the uplink is full | 20 Mbit/s | 57.4, 53.6 | 1.085, 1.089 | yes |
| | 0.5% loss | 60.1, 50.8 and 58.3, 51.8 | 1.116, 1.117 and 1.127, 1.145 | |
| | 10 Mbit/s without GSO, as on Windows and macOS | 90.7, 75.1 | 1.060, 1.057 | |
| Also write in bursts ("Feed QUIC streams in aligned bursts") | 20 Mbit/s | 48.9, 45.7 | 1.059, 1.066 | no |
| | 10 Mbit/s without GSO | 75.1, 77.6 | 1.057, 1.077 | |

The guess was that burst reads would halve the cost. They cut `recvmmsg` calls from 6,400 to 1,200 in 3 s, but context
switches only from 5,400 to 5,100: Go's poller wakes for each datagram even when no goroutine waits for it, and quic-go's
pacing interval cannot be configured.

## What remained

[portable-transport.md](portable-transport.md) continues from here.

The aim was half of libtorrent's CPU time and memory. With 20 members Pollen needs 1.1 to 1.2 times its CPU time and 0.6 to 0.65
of its memory. It encrypts, hashes three times and syncs, which libtorrent does not, but wake-ups are the larger part. A TCP
punch on Windows and macOS would save more than any change to the QUIC path.

Of 8.3 MB, the live heap is 2.8: piece buffers 0.8, TLS input 0.55, send buffers 0.35 and frame buffers 0.25. The runtime's own
structures take about 1.9 MB, stacks 0.85, and fragmentation and collection headroom the rest. The target of 6.9 MB would need
most of those buffers to go. Reading a piece only after its wait in the pacer would free up to 0.5 MB; it was not built.
