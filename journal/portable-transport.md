# One transport for every platform

## Problem

At e5322c3 two Windows or macOS homes traded over QUIC, because only Linux punched TCP. In `long-80` on 40 two-core machines
that gave a stretch p90 of 1.48, 72 CPU s/GB and 55 MB, against 1.14, 21 and 26 on Linux. The aim was 1.12, half of
libtorrent's CPU time and at most its memory; and 1.20 and 35 s/GB where only UDP can punch.

All figures are of real processes, one run each unless stated. There are three setups:

- **Steady:** 32 members of `long-80` on eight cores of a busy machine, data in memory, 18 s in mid-download, per byte sent.
  Repeats differ by up to 10% in CPU time. With only 31 partners, the use of a 100 Mbit/s link measures the rate of a pair.
- **Short:** 80 members on 40 two-core machines with ext4, a 400 MB pack, the first 26 or 44 s.
- **Slow:** 16 members at 10 Mbit/s with 64 KiB pieces, the compared builds at the same time, two seeds.

## Roofline

| Unit | Count in a GB | Cost of one | CPU s/GB |
|---|---|---|---|
| Byte: three hashes, two cipher passes, copies, files | | | 5.3 unshaped; 7 in the steady profile |
| TCP segment pair and its acknowledgement | 345,000 | about 10 µs, emulated link included | 3 to 4 |
| Write of 64 KiB: four wake-ups (window, pacer, feedback, rest) | 15,000 | 60 to 100 µs each | 4 to 6 |
| QUIC datagram, sent and received, in the library | 720,000 | about 17 µs | 12 |
| Swap of 256 KiB: rounds and ledger | 3,800 | 0.1 to 0.3 ms | 0.4 to 1 |

The costs come from profiles on virtual machines, where a wake-up and a cold cache are dear. libtorrent needed 15.9 s/GB in the
steady setup and 18.8 on ext4. **Half of that is below the first two rows**, so no tuning of wake-ups reaches it there.

Headers, acknowledgements, proofs and retransmissions leave 93% of a link, a stretch of 1.075. At 100 Mbit/s, 1.12 leaves
under 6 s for the start, the last pieces and every idle moment. Loss limits a pair to about 2.5 Mbit/s.

## TCP

Windows and macOS now dial from the listening port, which is all that the punch needed. Windows would let that listener take
another program's port, so the port is first bound without `SO_REUSEADDR`.

Linux waited after each write until the socket had sent its first byte. Windows has no such notification, and does not document
whether its count of sent bytes includes retransmissions. All three systems do report the window and the bytes in flight, so the
wait now comes before the write, by polling.

| Steady | CPU s/GB | MB | Use at 100 Mbit/s | Queue p95, ms | Kept |
|---|---|---|---|---|---|
| e5322c3 on Linux, with BBR | 14.7 | 21.3 | 97% | 84 | |
| e5322c3, portable | 23.8 | 24.2 | 77% | 71 | |
| Window polled every 10 ms, batched reads, smaller buffers (not measured apart) | 20.5 | 15.4 | 75% | 62 | |
| The same, every 20 ms | 19.6 | 15.1 | 79% | 58 | **yes** |
| No wait; a write into a full window is only left unmeasured | 17.1 | 18.6 | 79% | 59 | no: memory, and a slow member's sockets would never yield a sample |
| Writes of up to 16 blocks whatever the pair's rate | 18.0 | 15.3 | 80% | 59 | no |
| Also 50 ms of the uplink in a write, not 25 | 16.1 | 16.2 | 77% | 56 | no: see below |
| Also 100 ms, and reads of 136 KiB | 14.8 | 20.4 | 81% | 82 | no |

In the short setup the 50 ms writes saved 8 to 12% of the CPU time, but took up to 4 MB more and overflowed the queues eight
times as often. Aligning the pacer's own timer with the polls saved 4%, within the noise, and failed the test of a noisy link.

**Memory.** A session held a whole piece in each direction. The sender now keeps a checksum of each verified block, and reads the
blocks of a write after its wait, for 3 to 4% of the profile. For 64 KiB pieces that cost 2.5% and saved 0.7 MB (slow), so those stay
in memory. The receiver holds only the blocks that have arrived. Writing those straight to the file would save about 3 MB more; it
was not built, because it makes four random writes for each piece, too many for a hard disk at 100 Mbit/s.

**A wrong guess, for the second time:** that Linux's raw socket calls no longer paid. They gained nothing in the steady setup (18.4
with, 17.6 without), and were deleted. In the slow one they gain 5% (36.8 and 34.2 against 38.5 and 36.4), so they are back.

## Filling a fast link

| Change | Setup | Without | With |
|---|---|---|---|
| Start with the partners that a lossy path needs, and narrow the dead band ([steady-partners.md](steady-partners.md)) | Short, 100 Mbit/s: link time lost in the first 12 s; later use | 4.2 s; 95.9% | 2.7 s; 97.2% |
| Serve a faster partner first by its current capacity, and raise an estimate at 70% of it | 46 members on one machine, the same figures | 5.6 s; 93% | 3.8 and 3.0 s; 98.6 and 97.6% |
| Drains 250 ms apart for each flow, not 4 s in all | Not measured apart. In virtual time, 8 s for every link gained about 0.4% | | |

Under 0.3% loss the coordinator's probe put nearly every link below 30 Mbit/s. That rate went into the handshake, so a fast
member's first partners never favored it. Drains 15 s apart for every link failed two delay tests.

## QUIC

The cost follows the number of system calls and acknowledgements. A window that opens two packets at a time makes batches of two.
Holding full datagrams for up to 20 ms merges them, and the merged burst then persists, because its one acknowledgement frees it whole.

| Design | Steady: CPU s/GB; use | Short: CPU s/GB at 20 / 50 / 100 Mbit/s; use at 100 | Kept |
|---|---|---|---|
| Each datagram at once | 45.8; 58% | | |
| Bursts without offload, as on macOS | 41.7; 67% | | |
| Bursts with offload | 38.9; 70% | 66 / 46 / 38; 94% | **yes** |
| apernet's fork of quic-go with a fixed window of 128 KiB, no pacing, and offload | 32.2; 98% | 58 / 40 / 33; 99% | no |
| The fork without offload | 45.0; 69% | 68 / 51 / 43; 72% | no |

Timing a write's first byte from quic-go's packing callback, and not with a separate write of 2 KiB, saved another 5 to 10% (24 members).

The fork is the upper bound for another library: a congestion control that ignores loss, set with `SetCongestionControl`. It still
misses 35 s/GB, its newest version is an untagged commit four releases behind, and it brings a second TLS stack. A window that ignores loss
would also leave the household to the delay measurement alone. The experiment was those constant methods and an import path, and is not in the history.

Some Windows drivers accept an offloaded send and discard it (ClassicOldSong/Apollo, pull request 1557), so offload pauses while its
datagrams are lost. Receive offload is not used: it has open driver faults on Windows (quinn-rs/quinn, issue 2041), and a home
link delivers datagrams too far apart to merge.

## Result

`long-80` on 40 two-core machines with ext4. Their network supplied the 40 ms and the loss, so a machine's two members had neither.
No seed was used for tuning. Every member completed, from 1.05 origin copies, without a violation.

| Transport | Seed | Stretch p50 / p90 / p99 | CPU s/GB | Anonymous MB p50 / p99 |
|---|---|---|---|---|
| Portable | 101 | 1.081 / 1.107 / 1.160 | 30.6 | 17.9 / 36.0 |
| | 102 | 1.079 / 1.109 / 1.166 | 30.8 | 17.5 / 34.8 |
| | 103 | 1.078 / 1.112 / 1.432 | 29.2 | 18.2 / 35.6 |
| Portable, QUIC only | 101 | 1.075 / 1.107 / 1.174 | 52.2 | 28.6 / 64.2 |

Seed 103's slowest member was not examined. libtorrent cannot be shaped on several machines, so it ran alternately with the portable
transport on eight cores: 32 members, 400 MB in memory, no crashes, the same three seeds.

| | CPU s/GB | Anonymous MB p50 | Origin copies |
|---|---|---|---|
| Pollen | 25.7, 27.7, 25.7 | 14.4, 14.7, 14.6 | 1.06 to 1.07 |
| libtorrent, with Python | 17.5, 20.3, 20.8 | 21.3, 20.5, 20.0 | 4.7 to 5.2 |

The aims for stretch and memory are met. **Both for CPU time are missed:** Pollen needs 1.3 times libtorrent's, and QUIC 52 s/GB.
[cpu-floor.md](cpu-floor.md) continues from here.

**The large first partner target hurt short jobs.** In `lab-200` on a quiet 32-core machine, p90 was 1.35 against e5322c3's 1.19, at
28.6 s/GB against 24.7; two more pairs were spoiled by the host. With 100 members, the fastest exited after 12 s or more with that target, and after
7 to 11 s without it. It now applies only to a job of at least 30 s. The same seed then gave 1.110 / 1.179 / 2.13 and 30.2 s/GB on
another, shared machine, where e5322c3 had 1.100 / 1.185 / 1.66 on the quiet one. The 5 and 200 Mbit/s classes remain slower.

**A quarter of the members cut off silently**, with one of two origins and one of two coordinators, on one machine:

| Swarm | The others' stretch p99; the aim is 1.3 |
|---|---|
| 32 members at 20 and 50 Mbit/s, 400 MB | 1.14 |
| 80 members, rates and budget at 35%, 110 ms, 280 MB, cores up to 93% busy, three seeds | 2.27, 2.86, 2.06, all in the fastest class |

The second has no run without the fault beside it, and `long-80` itself was not run with it. A dead origin's budget is not taken over, so the
first copy then leaves more slowly than the fastest class could download it.
