# The pacer on busy cores, and on slow links

## Problem

`lab-200` had a stretch p90 of 3.3 in a run with much steal time, against 1.5 without. The aim was 1.2 times the quiet figure. The [pacer](uplink-pacing.md) was suspected of that, and of a part of the quiet stretch.

## Method

Real members on five cores. "Bursts" are a `SCHED_FIFO` busy loop on each core, with seeded bursts of a mean 20 to 100 ms that take 30 to 50% of its time. The router's queues and counters were read with `tc` every 0.2 s, and a patched member logged each delay sample.

Repeats of one seed used 0.83 to 0.92 of the link, which hid most effects. So the builds ran **in one swarm**, assigned to the members in turn, under the same bursts. That overstates a gain where the groups compete for CPU time.
"Virtual" is `link_test.go`, as the mean of six neighboring rates. One rate says little: the old code passed its test of a fall to a tenth, and failed at five of 14 rates next to it.

## Where the time goes

| Case | Link in use, mid-job | What sets it |
|---|---|---|
| Quiet, 20 to 100 Mbit/s | 0.99-1.00 | Nothing. `Rate` is 0.95 of the link because it counts payload |
| Quiet, `long-80` with 24 members and 100 MB | 0.99 | Without any throttling, stretch is 1.148 / 1.317 against 1.153 / 1.329. A member at 50 Mbit/s loses about 2 s at the start and 3 s on its last pieces |
| Each member stopped for 20% of the time, 0.2 s at once | 0.82-0.88 | The pauses. The queue bridges 35 to 60 ms of each, so p90 must rise up to 1.25 times. It rose 1.22 times |
| Bursts of 40 to 50% | 0.28-0.65 | CPU time, and the pacer, whose capacity was under 0.4 of the link in a twentieth of the samples |

So the pacer has at most 1% to give on quiet cores. With bursts of 45% the five cores keep 2.75, where the quiet peak needs 4, so the fast members' time must grow 1.45 times or more.

## Changes, each measured alone

| Change | Setup | Without | With |
|---|---|---|---|
| A single late period lowers the capacity by at most 3% | Real, bursts of 35%, mean seconds | 18.7 | 18.1 |
| Periods that predict a queue and find none raise it ever faster | The same | 18.7 | 18.1 |
| Both | Real, bursts of 50%, two runs | 17.3, 17.5 | 15.8, 15.8 |
| The lower sextile decides whether there is a queue | Real, overloaded, two runs | 30.5, 34.9 | 27.9, 33.0 |
| A sudden queue is measured with the writes that are in it | Virtual, 20 to 5 Mbit/s, delay p95 from 4 to 12 s later | 1.3 s (worst 3.8) | 74 ms (96) |
| A drain after a lease lasts as long as the round trips have grown | Virtual, a fall to a tenth: rates of 14 with a lasting queue | 2 (old code: 5) | 0 |
| The first queue must exceed the spread of the delays | Replayed logs: first capacities under 0.7 of the link, of 36 viewers and 30 members | 29, 13 | 9, 3 |
| The same, and idle periods cancel early ones | Real, bursts of 40%, two runs | 15.9, 18.2 | 14.5, 15.5 |
| A slow link's target is a third of a block, and its period needs three samples | Real, 0.25 Mbit/s, queue p50 / p95, four runs | 680-730 / 1,460-1,550 ms | 370-380 / 1,040-1,280 ms |

## Result

| Real members | Before | After |
|---|---|---|
| 30 at 50 Mbit/s in one swarm, bursts of 40%, two seeds: mean seconds for a bound of 9.6 | 19.1, 19.6 | 14.5, 15.5 |
| The same: link in use; the slowest member's seconds | 0.57, 0.58; 21.8, 24.4 | 0.85, 0.82; 16.1, 17.3 |
| Separate swarms of 30 at 20, 50 and 200 Mbit/s, bursts of 45%, two seeds, without the later rules for spread and repeats: stretch p50 / p90 | 1.57 / 3.25, 1.79 / 5.27 | 1.43 / 3.39, 1.32 / 3.24 |
| The same, quiet, one seed | 1.118 / 1.569 | 1.107 / 1.548 |
| The same with all rules, bursts of 25% while other programs also took the cores (95-100% busy), three seeds | 1.82 / 5.7, 2.00 / 4.3, 2.81 / 14.6 | 1.43 / 6.4, 1.52 / 6.0, 1.57 / 5.9 |
| `live-200-churn` with 36 viewers, three swarms at once on saturated cores, one run: on time | 49% | 74% (82% without the rule for spread) |
| `BenchmarkHomeRouter -short`, added delay p50 / p95 / p99, one run | | 41 / 75 / 177 ms |

**The aim is missed.** The median gains in every pair of separate swarms, but p90 in only two of five, and it is still at least twice the quiet one. It is that of the 200 Mbit/s members, most of which now never throttle, use 0.4 of their link, and have a job of 2.6 s. They wait for cores and for partners that wait for cores.
`lab-200` itself was tried on 32 cores, but that host withheld 660 to 1,000 CPU seconds in each 90 s, and in neither build did the classes finish before the cut-off.

The slow links took 2% longer in three runs of one seed, and 0.6% less with the two groups exchanged, so that is mostly the groups' arrival times.

## The rule for spread was withdrawn

5b6f3d11 removes the rule that the first queue must exceed the spread of the delays; the figures above "with all rules" include it. Behind a router queue of 100 ms it could keep a fast member from ever being paced.
`long-80` with 48 members had a stretch p90 of 1.41 in a build with it, and [1.21 in a later one without](figures-after-the-speed-work.md#after-the-withdrawal). The runs under bursts were not repeated.

## Not kept

| Attempt | Why not |
|---|---|
| A target of 55 ms | 4% more of the link under bursts, but a queue p95 of 87 ms against 63 |
| No wait for an empty queue, or no drain while the queue is often empty | 2 to 3% in some runs and nothing in others. Base delays then creep up |
| Ignoring `IsOverloaded` in the partner target | Within the noise |
| Lowering only after three late periods, or only for a long queue | More gain in virtual time, but 0.4 to 0.8% drops from a queue of 100 ms on quiet cores, against 0.1% |
| Growth by 10%, 20%, 30% | At 5 Mbit/s a token bucket of 100 ms made it oscillate, with queues of 300 ms |
| Earlier writes for as long as the queue is long | Each such period made the next one's writes early too, so the member never yielded, or kept its own queue |
| The short target beside another upload | The member's share fell from 0.18 to 0.06, so a shared link keeps one block |
| Slices of a block on slow links | Not built. Four times the wake-ups, where dense runs are short of CPU time |

**Wrong guesses.** A pacer that is told the true rate, and never corrects its queue, was meant as the upper bound. It used 0.76 of the link under bursts, where the old one used 0.95; the cause was not established.
No throttling at all is no bound either, because faster partners are then not served first. And `live-200-churn` at 55 to 89% looked like a regression of 0.5.0, until a run alone on the cores had 100%.

## CPU time against 0.5.0

Both builds in one swarm, `perf` samples of the members: 34,122 and 35,937 against 34,227 and 35,704 at 40 Mbit/s, and 9,194 against 8,837 in `fibre`, mostly in the spool before the file table. In `throughput`, one after the other, 13,925 against 14,465.
Three alternating rounds without `perf` had 2 to 14% more CPU time and up to 7 MB more memory for the new build, which the profiles do not confirm.
Both verified the identity's signatures for each group of finished files, 2.4% of the profile with 400 files. That is removed.
