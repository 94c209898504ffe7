# Uplink pacing

## Problem

Eight TCP flows fill a home router's queue: a second of delay for the household and for the member's own acknowledgements. But a member downloads only as fast as it uploads, so every idle moment is stretch. The pacer has to keep the link full and the queue short, from 0.1 Mbit/s to unshaped, without a setting.

## Design

Considered and not built:

- Kernel round-trip times. They differ by platform and mix the partner's queue with one's own, and in barter both are full.
- One window of bytes in flight across all connections. It needs prompt acknowledgements, and a stalled partner holds part of the window.

Built: a model of the router's queue, corrected from one-way delays. Feedback rides on writes that happen anyway, 7 bytes each. It arrives late, 200 ms and more at 5 Mbit/s, so each round compares measured with predicted delay and uses only writes made since the last correction.

## Changes, each measured alone

"Virtual" is the link model in `internal/transport/uplink/link_test.go`. "Loopback" is nine endpoints exchanging blocks one for one under HTB with a 1 s queue. "Home" is `BenchmarkHomeRouter`, with real peers. Both real setups used BBR on a machine whose cores other jobs kept busy.

| Change | Setup | Before | After |
|---|---|---|---|
| First capacity from the drain rate of a standing queue, not by halving from infinity | Loopback, 5 Mbit/s, first 20 s, delay p95 | 980 ms | 225 ms |
| Drain the queue for all flows together every 4 s, pausing 0.5% of the time | Virtual, 5 Mbit/s, delay p95 | over 100 ms | 56-93 ms |
| Raise the target with measurement noise | Virtual, 80 ms mean noise, utilization | 0.78-0.83 | 0.98-0.99 |
| Lower the capacity only above the target, not above half of it | Virtual, 50 Mbit/s, 30 ms noise, utilization | 0.85-0.91 | 0.95-1.00 |
| Raise the capacity only after two early, busy rounds | Home, 3 minutes, added delay p95 | 118 ms | 104 and 144 ms: no gain, replaced |
| Raise it only after a cumulative lead of twice the target | The same | 118 ms | 78 and 82 ms |
| Start from the coordinator's probe on slow links | 20 peers, 1 Mbit/s, stretch p50 | 1.077, 1.102 | 1.062, 1.122: no gain, not kept |

## Wrong guesses

- Letting each new flow send its first block into an empty queue seemed enough to learn its base delay. The queue is only predicted to be empty, so each generation of partners inherited the error of the last and added its own.
- The spread of a round's samples was first taken as noise. While a queue grows, the spread is large too, so the target stayed high for tens of seconds after start. Differences between consecutive writes replaced it.
- The virtual link had no burst allowance, so it never showed the capacity rising to 150% after a pause. Only the runs with 256 KiB pieces through a real token bucket did.

## Cost

With 20 peers at 10 Mbit/s and 50 ms round trips, stretch p50 with and without throttling was 1.245 and 1.193, then 1.368 and 1.296 under BBR, and 1.387 and 1.300 under Reno. These pairs are limited by their two pieces in flight, and probably cannot make up for any wait.

At 0.5 Mbit/s a block takes 260 ms and samples are rare: on loopback the queue stayed near 1 s for the first 12 to 30 s.

Over 11 minutes with the final controller, the added delay p95 was 319 ms under BBR beside a 200-peer swarm, and 69 ms with Reno sockets and no such swarm. The two causes were not separated.

## Links under 2 Mbit/s

An early rehearsal dropped 3% of its packets, and slow convergence was suspected. It was not reproduced on one machine, with 60 real members on the rehearsal's links and pack. One run each:

| Pacer | Dropped at 0.175 / 0.35 / 0.7 / 1.75 Mbit/s | Stretch p50 at 0.7 / 1.75 |
|---|---|---|
| **Unchanged** | 0 / 0 / 0.4 / 0.3% | 1.18 / 1.60 |
| Throttles from the start, at 1.25 × the probed rate | 0 / 0 / 0.4 / 0% | 1.24 / 1.75 |
| Off | 0.1 / 0.1 / 0.5 / 0.7% | 1.20 / 1.52 |

With one-block pieces the mean queue stays near two blocks or less even without the pacer, which is about its target. Faster convergence has nothing to gain there.
[pacer-under-bursts.md](pacer-under-bursts.md) later halved that queue, and continues from here.
