# The slowest members when machines fail

`long-80-outage` cuts off a quarter of the members, one of two origins and one of two coordinators, silently and for good, after 60 s.
The others' stretch p99 should stay under 1.3. It is set by the 100 Mbit/s class, whose bound is 128 s.

## Roofline

The surviving origin finishes its own share after about 87 s, and needs another 30 s for what the dead one had not sent. Its budget is not taken
over, because a silent origin may still be sending. So the last piece enters the swarm at about 117 s, and must reach every fast member by 166 s.

## Real processes

An eighth of the rates, the budget and the pack, which keeps all durations; 64 KiB pieces and 110 ms round trips; four cores. One run for each cell.

| Change, cumulative | Slowest surviving member, seed 1 | Seed 2 |
|---|---|---|
| None | 1.45 | |
| The origin compares the shares, and members ask the next origin sooner | 1.27 | 1.38 |
| **Recipients are weighed against the budget of all origins** | | 1.24 |

Two runs of the last row at once, on cores that were up to 88% busy, gave 1.32 for seed 2 and 1.28 for seed 3.

- The origin idled from 90 to 122 s, until the median piece had 12 holders in a sample. Whether one piece is lost needs that many, but whether
  a third of a share is lost does not. It now continues within a second.
- Members of the dead origin waited 20 s for their last piece, on a connection that had been silent for 100 s.
- With half of the budget, a third of it was a "sufficient" uplink for nearly everybody. Slow members got many of the last pieces, and took up to 40 s to pass them on.

## What failed

- Comparing shares in a large swarm cost 0.08 copies without any fault (`households` at 1/64 with four origins, simulated). Each origin there
  samples only its own members, which hold more of its share. The rule is limited to swarms in which all members use all origins.
- **Wrong guess:** that fast members could not regain partners because all others were full. The simulator showed p99 1.42, and 1.17 with extra slots
  for faster partners. Once it modelled the pacer's priority for those partners, the figures were 1.18 and 1.16. The slots stay for long jobs;
  in `lab-200` they raised p90 from 1.20 to 1.23.
- The new weights cost a short job with two origins 0.04 copies, and lower its p99 from 1.95 to 1.53 (`lab-200` with 100 members, simulated).
