# Scaling the festival down to 120 peers per core

## Problem

The rehearsal needs 120,000 real peers on 1,000 one-core machines. The pack and the links must shrink until a core carries them, while a block stays 16 KiB and a handshake costs what it always does. Every figure below is from one run of real processes unless it says simulated.

## What a core carries

The first guess, from 50 MB/s of bulk TLS between two such machines, was a pack of tens of megabytes. With one-block pieces a core carried 3 MB/s on ext4 and 4-5 MB/s in memory. Slower links made it worse, at about 2 MB/s, because the cost follows packets and connections and not bytes: each member sent 19 packets per piece and traded with 30 to 38 partners for 185 pieces. The machines' tunnels took about a fifth of the core. Past saturation an early build collapsed to 0.6 MB/s.

Arrivals were therefore spread out, which limits the members that run at once to about 35 per machine.

## 100 machines, 12,000 members

| Build | Pack, link scale, arrivals | Cores, MTU | Complete | Stretch p50 / p90 | Median of the 50 and 200 classes | CPU peak, median machine |
|---|---|---|---|---|---|---|
| eb21f4a | 3 MB, 0.04, 180 s | 1, 17,000 | 100% | 1.34 / 2.84 | 1.94, 7.3 | 100% |
| 68bf6c5, with the rate probe | the same | 1, 17,000 | 99.92% | 1.40 / 2.86 | 1.57, 4.1 | 100% |
| 7c4642a | 3 MB, 0.035, 300 s | 1, 17,000 | 100% | 1.33 / 1.73 | 1.31, 2.6 | 90% |
| dc69001 | 12 MB, 0.08, 300 s | 3, 4,500 | 99.99% of feasible | 1.17 / 1.39 | 1.23, 2.0 | 50% |

The first run had one violation in 2.4 million transfers. A piece was granted by the origin while a declined swap released its reservation, and it was requested again 29 ms after it was held. The race was fixed and did not recur.

Simulated, the last two rows give 1.28 / 2.14 and 1.14 / 1.24 (the second with an earlier simulator). The medians agree within 5%. The p90 does not, in either direction, because it falls in the tail of the 50 class, whose whole download takes 14 to 24 s. In the 12 MB run that tail ran at about the rate of the next slower class and made its first swap as late as that class does, which suggests a low reading of the rate probe. Real queues also dropped 3% of packets, which the simulator does not model.

## 1,000 machines

Both scenarios ran unchanged with 7c4642a, at an MTU of 6,000. Both missed their targets.

### Pack: 83.2% of 120,000 complete

The simulator predicted 99.99% and a stretch of 1.25 / 1.72. The real median was 4.5. The completion promise was broken; the other promises held over 21 million transfers, 31,450 crashes and 10 power cuts. There are three causes, and one run cannot separate their shares.

1. **A late start.** The start command took three minutes to reach all machines, and the start time allowed half of that. The swarm began about 90 s into its 500 s, with 37,000 members at once. Counting that time as downtime changes the median stretch to 4.0. The lab now records a late start by itself.
2. **Handshakes crowded out first pieces.** This is a fault of the product. Each of the four origins sent 4.8 of its 5 MB/s while it accepted 1,100 connections a second, although only 100 members a second arrived for it. Many sampled members waited 20 to 145 s for a first piece and then traded within seconds. Every member connects to every origin, and an origin with more than 4,096 sessions releases waiting members, which dial again. With 12,000 members that limit is never reached, and the simulator releases only idle members. The origins sent 6.4 GB, of which 4.0 GB were pieces; the simulator predicted 3.7 GB in all. [origin-dealing.md](origin-dealing.md#a-crowd-at-the-origin) has the fix, and shows that needless rescue cost as much.
3. **Saturated machines.** The backlog raised the running members per machine from about 35 to 60.

| Machines by mean CPU | Pack: complete | Live: on time |
|---|---|---|
| least busy 500 | 91.2% (CPU up to 75%) | 99.9996% (up to 63%) |
| next 400 | 82.9% (up to 95%) | 99.88% (up to 81%) |
| busiest 100 | 45.1% | 93.7% |

Seventeen machines had broken tunnels during the pack run. They looked like a fourth cause, but held only 184 of the 20,000 incomplete members.

### Live: 99.32% on time for 60,000 viewers

No chunk was played late, and the origins peaked at 89% of their budget. The median machine missed no chunk, and 50 machines had 96% of the misses, so the limit is the test bed's slowest cores. On 100 machines, halving the bitrate from 270 to 135 kbit/s raised the share from 99.909% to 99.990% but lowered mean CPU only from 53% to 44%: the pieces shrink and their number stays. Longer chunks would lower the load more.

## Confirming the fixes

A second 1,000-machine run was not affordable, and 12,000 members had not shown the origins' fault. Two cheaper runs put the same load on the origins.

| Run | Complete | Stretch p50 / p90 | Origin pieces per member | Fullest budget window | Mean CPU |
|---|---|---|---|---|---|
| Before: 12,000 members, 20 MB/s (7c4642a) | 100% | 1.33 / 1.73 | 2.6 | 24% | 41% |
| 12,000 members with a tenth of the budget (5e57b52) | 100% | 1.20 / 1.44 | 1.2 | 66% | 28% |
| Before: 120,000 on 1,000 machines (7c4642a) | 83.2% | 4.5 / infinite | 2.0 | 94% | 74% |
| 120,000 on 100 machines (c15462e) | 99.34% | 1.21 / 1.55 | 1.4 | 71% | 40% |

The last row is the unchanged file on half as many cores: 1,200 members on each machine of 5 cores, or 7 with a server. A trial on six machines had shown that this density needs 2 to 3.5 cores. A peer's CPU cost had fallen by a quarter ([partners.md](partners.md#slow-links-second-pass)), and one large machine averages out the peaks that saturate a small one. The start time was written after the cluster was up, and no machine was late.

Of the 792 incomplete members, 733 were on the machine that lost power. It was the only one with its data on a disk, and 1,200 members' syncs saturated it: its throughput had halved before the cut. That was a mistake in sizing, since the trial had used memory only. The other 99 machines completed 99.95%. Those 733 also count as infinite stretch, in a distribution whose fastest class already fills 8 of the 10 points above p90.

Live, 60,000 viewers on the same 100 machines had 99.87% on time. The ten worst machines had three quarters of the misses. The audit reported one segment of 2.7 million as 13 ms late ([live-chunks.md](live-chunks.md#one-segment-13-ms-late)).

[simulator-comparison.md](simulator-comparison.md) compares all of these with the simulator.

## Small trials at an MTU of 1,500

One-core machines with 120 members or 60 viewers each, two origins and two coordinators, one run each. The two builds ran at the same time, on six machines each.

| | e5322c3 | 4693778 |
|---|---|---|
| Pack: complete; stretch p50 / p90 | 100%; 1.26 / 2.09 | 100%; 1.27 / 2.19 |
| Pack: CPU s/GB; the machines' mean CPU | 223; 44% | 227; 43% |
| Live: on time; the machines' mean CPU | 86.9%; 72% | 82.8%; 70% |

- With one-block pieces the cost for each byte has not fallen, so the pack cannot grow.
- At this MTU the live run saturates the machines with either build. Twelve machines gave 56.5%. The rehearsal needs a larger MTU, as it had before.
- A swarm of 720 is probably too small to judge p90: a member of the fastest class is present for seconds, and rarely meets another.
- The twelve machines' clocks were up to 37 ms from the feed's, measured within 20 ms under saturation. So offsets can explain a segment that seems 13 ms late.

## 500 machines

A cluster of 1,000 machines could not be had, so the same members ran on 500 with two cores each. Each row is one run at an MTU of 6,000,
and none had a violation.

| Machines | Build | Pack: complete; stretch p50 / p90 | Mean CPU | Live: on time | Mean CPU |
|---|---|---|---|---|---|
| 20 of one core | 307f965 | 100% of 2,400; 1.20 / 1.65 | 27% | | |
| 100 of one core | e1b2030 | 100% of 12,000; 1.19 / 1.55 | 28% | 99.961% of 6,000 | 39% |
| 500 of two cores | cce3163 | 100% of 120,000; 1.19 / 1.53 | 32% | 99.991% of 60,000 | 40% |

**Why p90 stays above 1.35.** The traces of the first row show where the median member of each class falls behind its link, in seconds:

| Bound | By 10% of the pieces | From 10% to 90% | In the last 10% |
|---|---|---|---|
| 137 s | 6.3 | 10.9 | 4.3 |
| 34 s | 2.5 | 2.7 | 1.9 |
| 14 s | 1.9 | 1.8 | 1.9 |
| 3.4 s | 2.0 | 5.3 | 2.7 |

The fastest class is 8% of the members and takes four fifths of its pieces from slower partners, so p90 is the 88th percentile of the 14 s class.
Two thirds of that class's loss is in its first and last pieces. Only a longer job removes it: 12 MB gave 1.39 on three times the cores.

**Why the pack did not grow.** The mean CPU suggests room for twice the bytes. But the same work took from 56 to 223 CPU seconds on different
machines, and one machine went from 28% to 100% under a constant load. Four saturated machines of the 100 had most of the live misses.
Two cores and `GOGC=100` did not end that: one machine of the 500 had two thirds of them.

**Arrivals.** 6,000 viewers in 70 s filled 13.5% of the budget, so 60,000 would have exceeded it. The arrivals were spread over 110 s
before the large run, whose fullest window was 86%.

**A wrong guess.** To load the servers fully at little cost, 120,000 members with a 100 kB pack ran on 94 cores, at an assumed 0.12 CPU seconds
each. The machines saturated within seconds and the run was abandoned. A join costs over 0.2 s there, whatever the pack's size.

**Traffic between servers.** With ten coordinators and four origins, the coordinators sent 142 MB in a four-minute run of 600 members. Two sent 116 MB
for 12,000 members. So much of it follows the number of pairs of servers. It was not broken down.
