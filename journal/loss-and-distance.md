# Loss and distance

## Problem

On 40 machines, b943de2 had a stretch p50 / p90 of 1.21 / 2.47 in `wan-80` (40 ms, 1% loss) and 1.24 / 2.02 in `lab-200`
at 150 ms. All figures here are of real processes. Unless stated they are single runs of seed 1. "Local" runs shared an
overloaded machine, and show only large effects.

## Roofline

A pair runs at the least of three limits. *R* is the round trip including both members' queues, about 35 ms each when full.

| Limit | Formula | 40 ms, 1%, 256 KiB pieces: no queue / both full | 150 ms, 64 KiB pieces |
|---|---|---|---|
| Loss-based congestion control | 1.22 × 1,448 B ÷ (*R* × √loss) | 3.5 / 1.3 Mbit/s | none |
| Pair balance | 2 pieces in *R* ÷ 2 | 210 / 76 | 14 / 9.5 |
| Credit window of a new pair | 1 block in *R* ÷ 2 | 6.6 / 2.4 | 1.7 / 1.2 |

The credit window reaches two 64 KiB pieces after about 10 round trips. A member gets the sum of its pairs, so under loss
100 Mbit/s need 26 to 70 partners, where it kept 20. Headers, acknowledgements and retransmissions leave about 91% of a lossy link
for payload, a stretch of 1.10. Start-up takes about 15 round trips, which at 150 ms adds 0.15 for the 50 Mbit/s class that sets p90.

Traces of a local `wan-80` with 32 members agreed: a 100 Mbit/s member had 16 partners at 2.3 Mbit/s each.

**Wrong guess:** that this was the whole cause. With 29 partners that member still used 35% of its link. There were two more.

- **The pacer measured the socket.** Blocks waited for the congestion window, which looked like a router queue. A 50 Mbit/s
  link was throttled to 28 with its real queue empty.
- **The origin could not spend its budget.** Unsent bytes displace tokens, so a few dozen slow sockets used all the slack.

## Changes

| Change | Setup | Without | With |
|---|---|---|---|
| A write's delay counts from when it leaves the socket | Local `wan-80`, 32 members: use of a 50 Mbit/s link | 60-70% | 85% |
| The origin writes one congestion window at a time | Virtual time, 80 lossy connections: share of the budget used | 50% | 98% |
| The partner target follows the utilization. "Without" has it, but trusts a capacity that was reached without a queue | Local `wan-80` at 40% of the rates and 100 ms: fastest class's partners and link use | 25, 55% | 67, 84% |
| A connection limited by loss switches to BBR | `wan-80`, 40 machines, both with the faster growth below: median stretch and partners at 100 Mbit/s | 1.51, 69 | 1.37, 56 |
| A distant member probes after asking for partners, and the first and last 32 pieces have 20 ms rounds | Local, 150 ms, 26 members: first request, first piece from a swap | 2.8 s, 3.8 s | 1.5 s, 2.2 s |
| A rare piece gets five sample intervals to spread, and a slow partner is asked for a last piece that no faster one has | Local `lab-200`, 150 members: pieces beyond the first copy after 24 s | 57 | 13 |
| Jitter under 25 ms no longer raises the pacer's target | The same, an early form of the rule: queue p95 at 5 Mbit/s | 114 ms | 89 ms |

The changes that share a row were not measured apart. The endgame's margin also became additive: as a factor, it left equal
partners with one open swap each for the last five pieces per partner.

## Rejected

| Design | Result |
|---|---|
| BBR on every connection | `wan-80` p90 1.29, no better than switching (1.30). In a local run without delay, 50 Mbit/s links were 60-80% used against 93% |
| Wait for an empty socket before each write, with no correction of the time | The false capacities remained |
| Raise a capacity that is reached without a queue | It filled the 100 ms queues at 20 Mbit/s (median 88 ms). New partners took that queue for their base delay, which raised the capacity again |
| Replace a write's send time with the time it left the socket | A late goroutine lowered the base delay for up to a minute, and the false queue cut some links to 20%. The base now uses the original time |
| Double the target until a queue is seen, counting partners after 64 KiB | Median stretch 1.37 against 1.32 at 100 Mbit/s in `wan-80`, and no gain at 150 ms. Each pair is slower, so the last pieces come later. It also collapsed on an overloaded machine |
| A request depth that covers `Confirm`'s extra round trip | At 150 ms on 40 machines, the 50 Mbit/s class held 90% at 19.4 s with it and 19.3 s without. The old depth already hides it, once the agreement delay starts at its first sample and not at zero |
| No replacement of slow partners, or an endgame margin of 10 | The same run: 19.2 s and 18.8 s, with completion within 0.3 s |

Not built: several connections for one pair, which gain only in a swarm too small for 64 partners; another congestion control
for QUIC, where quic-go offers only NewReno and Prague; and matching by round trip, which these scenarios cannot measure because all
their paths are equal.

## An overloaded CPU

A member that waits for the CPU never fills its uplink either. In a local `lab-200` with saturated cores, the 50 Mbit/s class met
76-78 partners against 41-44 before, and its median stretch rose from 1.25-1.28 to 1.37-1.44. The target now falls while the engine's
timers are 10 ms late on average. One further pair of runs gave 37 partners for both, and 1.45 against 1.55 before.

## Result

Seeds 101 to 105, none used for tuning, on 40 machines. Only `wan-80`'s seed 104 had the overload rule.

| | 101 | 102 | 103 | 104 | 105 |
|---|---|---|---|---|---|
| `wan-80`, stretch p50 / p90 | 1.108 / 1.217 | 1.100 / 1.284 | 1.103 / 1.292 | 1.095 / 1.252 | 1.107 / 1.354 |
| `lab-200` at 150 ms | 1.160 / 1.602 | 1.157 / 1.666 | 1.167 / 1.602 | 1.161 / 1.716 | 1.162 / 1.551 |

Both classes that set p90 use about 90% of their link in mid-download. At 150 ms that begins only after 8 s, and in both
scenarios the last 1% takes 2 to 3 s.

`lab-200`'s seed 101 took 1.41 copies of payload from the origin, against 1.02-1.03 for the others. In the simulator that seed costs 1.66
copies with the file-by-file piece order and 1.09 with rarest first, and 2.07 and 1.17 without the longer time to spread. The
origin's test for a lost piece compares it with the median piece, which probably misjudges files that members fetch late.
