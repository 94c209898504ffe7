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

## Routers

A NAT in the delay line would have given exact entry counts, but Pollen would then be tested against a model from the same hands. The routers stay on the kernel's connection tracking, and nftables maps add the state that flows share.

**A wrong guess.** The first rules gave every endpoint-independent router a map of external ports, also those that preserve ports. All tests of mapping and filtering passed. The test of a member that changes its address then failed 6 of 7 times, against 0 of 6 before: the map insisted on a port that the old address's connection still held, where the kernel had chosen another.

Only members behind routers get IPv6. A reachable member gains no partner from it.

## Slow flushes

The test kernels have no device mapper, and FUSE would also slow every read and write. A seccomp filter suspends only the flush calls, and the lab resumes each after the delay. It needs no root and works with any build. It models latency, not a disk's queue.
