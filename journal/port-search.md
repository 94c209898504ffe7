# Symmetric NAT

A member behind a symmetric NAT could trade only with public ones, and each of those uploads one pack. `cgnat-200` has 50 such members and 20 public ones, so 76% completed. No quota can change that sum. The symmetric members have to reach the punchable majority.

The budget below filled routers' tables, and was replaced: see [router-entries.md](router-entries.md).

## The search

With S sockets on the symmetric side and P random probes from the other, a datagram passes with probability 1 − exp(−S × P ÷ 64,512). These figures are computed.

| Design | Success | Mean entries: symmetric, punchable |
|---|---|---|
| 256 sockets at once, up to 1,024 probes | 98% | 256, 250 |
| Both sides grow at the same rate | 99% | 225, 225 |
| **Probes grow twice as fast as sockets** | 99% | 160, 320 |

A symmetric member searches for nearly every partner and a punchable one for about a third, so the uneven split evens out their routers' load.

Only the symmetric side initiates. Probes then go to a member that asked for them, its sockets need no QUIC listener, and a predicted port fits in the request.

The first version let only a coordinator relay a request, and fill in the address. An outage would then leave symmetric members with public partners only. A signed address proof replaced that.

## Connecting was not enough

With the search alone everybody completed, but symmetric members took 1.9 times their bound. The first guess was partners' refusals: 263 sessions of symmetric members were refused in one real run, most in the first seconds, when cheaper connections had filled the slots. The simulator showed a larger cause. Others get about half of their partners inbound, and end well above their target. A symmetric member stopped at its target, and got a smaller share of each partner's upload than it offered.

Simulated `cgnat-200`, median of seeds 1-5 with the worst in brackets. Each row after the second adds to the second.

| Change | Stretch p90 | Origin copies | Symmetric members' p50 | Searches for each |
|---|---|---|---|---|
| None (77% complete) | infinite | 5.02 (5.31) | infinite | |
| Port search | 2.10 (2.36) | 1.93 (2.51) | 1.92 | 46 |
| A searched partner is not retired | 2.03 (2.16) | 1.68 (2.65) | 1.91 | 31 |
| Extra slots for searched partners | 2.00 (2.22) | 1.59 (2.59) | 1.74 | 49 |
| 1.5 times the partner target | 1.44 (1.51) | 1.12 (1.12) | 1.16 | 36 |
| 2 times the target | 1.39 (1.43) | 1.11 (1.16) | 1.14 | 38 |
| **1.5 times, not retired, extra slots** | 1.38 (1.44) | 1.10 (1.16) | 1.14 | 34 |
| 2 times, not retired, extra slots | 1.44 (1.48) | 1.10 (1.15) | 1.13 | 42 |

Without any NAT, seed 1 has a p90 of 1.36.

## Real processes

`cgnat-200` with 100 members, on five cores that other programs also used. They were 80-99% busy in the first seconds, when the members that decide p90 run, so p90 says little. One run each; the builds are cumulative and include unrelated changes. The pack has 24 MB in the first three rows and 12 MB after them, with the links scaled alike.

| Build | Seed | Feasible complete | Stretch p50 / p90 | Symmetric members' p50 | Origin copies |
|---|---|---|---|---|---|
| Before | 1 | 76% | 1.37 / infinite | infinite | 8.69 |
| Port search | 1 | 100% | 1.29 / 3.72 | 1.87 | 2.15 |
| The partner rules above, and 32 entries a second instead of 16 | 1 | 100% | 1.32 / 2.29 | 1.52 | 1.26 |
| The same at 12 MB | 1 | 100% | 1.27 / 1.76 | 1.32 | 1.64 |
| Control: punchable instead of symmetric members | 1 | 100% | 1.23 / 1.46 | | 1.34 |
| 2 s for a response instead of 1 | 2 | 100% | 1.26 / 1.72 | 1.41 | 1.58 |
| Four concurrent searches instead of two, on busier cores | 1, 2 | 100% | 1.29 / 2.11, 1.34 / 2.58 | 1.37, 1.62 | 1.47, 1.76 |
| A test for a full table, with a timeout of 0.6 s | 3, 4 | 100% | 1.38 / 2.46, 1.33 / 2.16 | 1.51, 1.48 | 2.62, 2.72 |
| **The same with 2 s** | 3 | 100% | 1.30 / 1.89 | 1.32 | 1.52 |
| That with two concurrent searches | 4 | 100% | 1.28 / 1.82 | 1.47 | 2.53 |
| The same on four cores that were 97% busy throughout | 3 | 92% | 3.38 / 35 | 6.1 | 9.05 |
| Four concurrent searches on those cores, 82% busy | 4 | 100% | 3.64 / 9.46 | | 5.52 |

These runs do not show whether four concurrent searches beat two. The short timeout probably took a queued uplink for a full table.

Routers' peak counts were about 2,700 in the median and up to 4,700, against 50 without searches. The budget allows 3,008 in 30 s; the kernel's count probably includes expired entries. Most members use their whole budget, because a job of minutes changes partners every few seconds.

### Small tables

With `nat.table_size = 1024` the searches filled the tables, and ordinary dials failed too: stretch p50 1.57 and 10.95 origin copies. Reducing the budget after a full table gave 1.39 and 10.03. Everybody completed, but symmetric members could not afford enough partners, and the origin paid. That is unsolved. Fewer changes of partner, or a search within a carrier's block of ports, would be next.

## The upload quota stays

It no longer applies to symmetric members, but those without UDP still need it. Simulated with the search alone, seeds 1-5: complete share and origin copies, median.

| Without UDP / public | With the quota | Without |
|---|---|---|
| 3% / 17% | 100%, 1.43 | 100%, 1.43 |
| 6% / 14% | 100%, 1.46 | 100%, 2.01 |
| 5% / 10% | 100%, 1.39 | 100%, 3.20 |
| 15% / 20% | 100%, 1.24 | 89%, 3.18 |

The matcher's pool for each class was deleted: with five classes and IPv6, one pool and a filter is simpler. In the last row that raised p90 from 1.79 to 1.94, at the same copies.

## A wrong class

A NAT that keeps ports and filters by address alone would pass the dial-back on Linux, since that comes from an address which the member has just contacted from its listening port. The member would count as public, and nobody could dial it. The filter test now vetoes that result.
