# Loss, NAT behaviors and slow disks in the lab

## Problem

Pollen was tuned on a lossless link. On real machines, 40 ms and 1% loss raise `wan-80`'s stretch p90 to 2.47, and the lab could not show that on one machine. Its routers all filtered by address and port, so no technique for symmetric NAT could be tested. The test kernels have no netem.

## Loss

| Option | Result |
|---|---|
| A random drop rule in nftables | Not built. It sees a GSO batch of up to 22 packets as one, so TCP would have fewer loss events than the rate implies |
| No GSO | Not built. Every 1,500 bytes would cost a read and a write: 250,000 of each per second at 3 Gbit/s, before acknowledgements |
| Draw for each segment in the delay line, and split the batch around the lost ones | Chosen. A batch without a loss still costs one read and one write |

Bursts follow the Gilbert model for each direction of each pair. Counted only in packets, a burst would span a sender's retransmission timeouts and last many seconds, so the state expires after 100 ms.

`BenchmarkTCPFlows`, real sockets, 20 s, one run each. The theory is Mathis's 1.22 × MSS ÷ (round trip × √loss), which ignores timeouts.

| Flows | Round trip, loss | Mbit/s for each flow | Theory |
|---|---|---|---|
| 1 Reno | 40 ms, 1% | 3.16 | 3.53 |
| 8 Reno | 40 ms, 1% | 3.27 | 3.53 |
| 8 Reno | 150 ms, 1% | 0.92 | 0.94 |
| 8 Reno | 40 ms, 0.1% | 10.6 | 11.2 |
| 8 CUBIC | 40 ms, 1% | 2.93 | |
| 8 CUBIC for 8 s between two machines, with their network's delay and loss | 40 ms, 1% | 3.26 | |

## Against real machines

`wan-80` did not fit on the five cores available, so these are reduced versions: real processes, one run each, with other jobs on the same cores. The delay line dropped 1.00-1.01% of the packets in each, and none from overload.

| Build | Version of `wan-80` | Median stretch of the 20 / 50 / 100 Mbit/s class | Lateness p99 |
|---|---|---|---|
| b943de2 | Whole, on about 40 machines, with the network's own delay and loss | 1.14 / 1.52 / 3.4 | |
| b943de2 | 40 members, 100 MB | 1.21 / 1.84 / 4.39 | < 33 ms |
| b638abb | 40 members, 100 MB | 1.25 / 1.99 / 3.25 | < 16 ms |
| b638abb | The same with `loss_burst = 2.5` | 1.22 / 1.60 / 2.97 | < 66 ms |
| b638abb | 80 members; half the rates and pack, twice the round trip | 1.21 / 2.33 / 4.86 | < 16 ms |
| b638abb | 40 members, 400 MB, with the first forwarder | 1.19 / 2.45 / 4.48 | < 262 ms |

The lab shows the same failure, that fast members stay far below their uplink, but it is more severe: by 21-61% for the middle class with independent losses. The guesses were CPU peaks of 86-96%, the reduced swarm, losses that are not independent, and GSO batches.

**The cause was TCP Small Queues.** On one machine the upload queues were on the loopback device, where a queued packet is still charged to its socket. Linux allows a connection about two such packets, so a queue of 35 ms capped each pair at about 2 Mbit/s, whatever its window. QUIC, members behind a router and runs on several machines were not affected, because a redirect or forwarding detaches the packet. A profile showed it: `tcp_tsq_handler` had a tenth of the members' time. One machine now uses the redirect too.

With e5322c3 and 32 members of `long-80`, the 100 Mbit/s links were 73% and 81% used before (two runs) and 97% after. The queues' p95 rose from 40-44 ms to 84 ms, so the old lab had also hidden some of the delay that BBR adds. Reordering events fell from 23 to 1 in 1,000 segments, in runs of two different builds.

## Cost

80 CUBIC flows at 40 Mbit/s and 40 ms on five cores. The CPU includes both ends of every flow.

| Delay line | Goodput | Cores |
|---|---|---|
| Before: a channel and a goroutine for each delay value | 3.05 Gbit/s | 2.80 |
| Now: a heap, pooled buffers and a polling thread for each queue | 3.06 Gbit/s | 2.86 |
| Now, with BBR and 1% loss | 1.35 Gbit/s | 3.14 |

Jitter needs the heap. The guess that the rewrite would also save CPU was wrong. In a swarm with 1% loss the lab used about 2 cores for 0.9 Gbit/s, because small windows make small batches. 87% of that was in system calls, and 44% in the receivers' TCP, which runs inside the write to the TUN device. Faster Go code has little to gain.

The first forwarder alternated 128 reads with 128 writes, so under load a frame waited for the backlog before its delay began. Reading now has precedence, and the threads a higher priority. The two changes were not measured apart.

## Routers

A NAT in the delay line would have given exact entry counts, but Pollen would then be tested against a model from the same hands. The routers stay on the kernel's connection tracking, and nftables maps add the state that flows share.

**A wrong guess.** The first rules gave every endpoint-independent router a map of external ports, also those that preserve ports. All tests of mapping and filtering passed. The test of a member that changes its address then failed 6 of 7 times, against 0 of 6 before: the map insisted on a port that the old address's connection still held, where the kernel had chosen another.

Only members behind routers get IPv6. A reachable member gains no partner from it.

## Slow flushes

The test kernels have no device mapper, and FUSE would also slow every read and write. A seccomp filter suspends only the flush calls, and the lab resumes each after the delay. It needs no root and works with any build. It models latency, not a disk's queue. With 20 ms, the median stretch of six members with a 2 MB pack of 30 files rose from 0.99 to 1.66.

## A fix that capped the lab

The first fix for TCP Small Queues moved the upload queues to one ifb device. One core at a time serves such a queue, and it then also ran every receiver's TCP: `lab-200` moved 215 MB/s, and its stretch p90 was 3.4 or more. It had been checked only with 32 to 50 members. The queues are back on the loopback device, after an ifb device of 256 queues that only detaches the packets. That moved 560 MB/s on the same busy machine, against 520 to 680 without any detaching, and the 100 Mbit/s links above stay 98% used.
