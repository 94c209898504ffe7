# Router entries

Behind a carrier's NAT with 1,024 flows and a timeout of 120 s, one member's port searches blocked every other program's new UDP flows for 119 s. The budget was 2,048 entries at once and 32 a second. It had been raised to make `cgnat-200` fast, on lab routers that forget an unanswered flow after 30 s. Its test for a full table came after the harm, and took any brief outage for one.

## The limiter

| Choice | Alternative | Why |
|---|---|---|
| An exact window of 256 slots | A token bucket | A bucket that guarantees 256 in any 120 s must split that into burst and rate. A search's chance grows with the square of its burst |
| A repeated flow is free | Charge every dial | The router reuses the entry. Redials during a server outage would otherwise take most of the limit |
| One ceiling for each purpose | One pool; a pool for each | One pool lets partners' requests lock a member out of the origin. Separate pools waste what searches need |
| Admit where flows start | Wrap the UDP socket | The wrapper costs CPU for every packet. QUIC only uses flows that a punch has opened |
| Write each record, sync every 32nd | Assume a full window after a crash; sync each | The first is two silent minutes for a viewer. The second puts the disk's queue into every dial |
| Time since boot | Wall time | It cannot be set, and a reboot only makes it too cautious |

## The search within the limit

With 170 sockets and 170 probes, a search of all ports succeeds 36% of the time (computed), once in 120 s. Two ways to do better were computed and not built:

- Keeping the first window's sockets open while adding more gives 85% in two windows, which is 42% for each. It doubles the table's use for almost nothing.
- Staggering the two sides by 60 s doubles the chance, but only on routers that really keep an unanswered flow for 120 s.

The first plan for port blocks widened the sampled range, to cover the whole block. That is needless: with random allocation any ports inside the block are equally good. So the prober takes consecutive ports from the lowest sample, which is also what a sequential NAT needs, and the two searches became one. In `simnet` a search takes 6 entries on each side behind a sequential NAT and 26 in a block of 1,024. One test drew eight samples within 195 ports, sized the search for that and succeeded only 30 times in 40. Searches are now sized for at least 1,024 ports.

## Living without searches

`homes-100` has 15 dependent members and 20 open ones. Simulated, seeds 1-7 (1-5 in rows marked *): median stretch p90 / origin copies. Rows after the second add to the second.

| Change | `homes-100` | With cheaters, p90 | At 70% punch success | `nat-200` |
|---|---|---|---|---|
| The limit, cheap candidates first * | 1.19 / 2.74 | 1.30, 97% complete | 1.22 / 4.02 | 2.00 / 4.58 |
| Steering: others avoid open members, which dial dependent ones | 1.117 / 1.39 | 1.18 | 1.138 / 1.40 | 1.57 / 1.77 |
| The upload quota of restricted members, for dependent ones too * | 1.124 / 1.19 | 1.22 | 1.138 / 1.24 | 1.97 / 1.18 |
| A partner target of 2.5 times for symmetric members, not 1.5 * | 1.132 / 1.40 | 1.18 | 1.140 / 1.44 | 1.62 / 1.55 |
| Searching whenever entries are free * | 1.119 / 1.25 | 1.17 | 1.137 / 1.33 | 1.55 / 1.78 |
| Extra slots for dependent members * | 1.122 / 1.21 | 1.19 | 1.139 / 1.40 | 1.53 / 1.31 |
| Extra slots, and never replaced | 1.138 / 1.11 | 1.18 | 1.140 / 1.29 | 1.47 / 1.17 |
| **The same, and open members dial neither open nor dependent ones** | 1.115 / 1.19 | 1.18 | 1.130 / 1.32 | 1.46 / 1.21 |
| That, searching whenever entries are free | 1.114 / 1.21 | 1.18 | 1.133 / 1.25 | 1.47 / 1.17 |

The last rows trade stretch against copies. When open members serve dependent ones only, too few new pieces enter that group, and the open members set p90. Stretch is the measure to optimize, so the bold row won. Searching without need gained nothing on top, and costs other households' entries. Keeping an idle searched partner for longer changed no figure here; it is for jobs of hours.

Of the remaining copies, 0.05 are first pieces. About 0.1 go to the last few members, which cannot reach each other in time. About 0.05 are pieces that the origin takes for lost while they are still spreading. Letting it wait 1.5 times as long as the median piece took saved 0.08 copies, but raised p90 with cheaters from 1.18 to 1.32, so it stays.

## Real processes

The simulator had the wrong members at the back. In real runs the dependent ones were slowest, and they were rarely refused: they had stopped dialling at their target, while each open member divided its upload among twice as many. One search in eight was also cancelled after it had spent its entries, because a cheap partner had filled the slot.

`homes-100` with a pack of 160 MB, seed 1, one run each, on four cores that were 85-98% busy until the fast members finished. The builds are cumulative and include unrelated changes.

| Change | Stretch p50 / p90 | Symmetric members' p50 / p90 | Origin copies |
|---|---|---|---|
| The bold row above | 1.104 / 1.140 | 1.137 / 1.208 | 1.39 |
| A target of 10 for symmetric members, not 6; searches finish | 1.113 / 1.146 | 1.117 / 1.263 | 1.15 |
| **Searched partners are served first** | 1.110 / 1.151 | 1.110 / 1.154 | 1.15 |

## The whole job

Real processes, each run alone on an eight-core machine that was at most 83% busy, with the disks in memory and swap. Routers keep a UDP flow for 120 s. Median of seeds 101-103, with the worst in brackets. The build is 782713e with the target of 10 and searched partners served first.

| Scenario | Complete | Stretch p50 | p90 | Origin copies | Fullest router |
|---|---|---|---|---|---|
| `homes-100` | 100% (100%) | 1.089 (1.092) | 1.155 (1.170) | 1.15 (1.17) | 226 (228) |
| At 70% punch success, seed 101 only | 100% | 1.098 | 1.133 | 1.15 | 223 |
| `homes-100-misbehaving` | 100% (98.7%) | 1.103 (1.106) | 1.201 (1.204) | 5.07 (5.28) | 229 (231) |

| p90 by NAT kind | Port-preserving | Symmetric | Public | Address-filtering |
|---|---|---|---|---|
| `homes-100` | 1.115 (1.119) | 1.105 (1.114) | 1.18 (1.23) | 1.25 (1.30) |
| `homes-100-misbehaving` | 1.125 (1.131) | 1.114 (1.132) | 1.24 (1.34) | 1.36 (one incomplete) |

The short runs hid that the rules overshoot: over half an hour, the open members set p90. The likely cause, as in the simulator, is that dependent members hold most of their slots, so too few new pieces reach them.

## Extra slots and priority for scarce paths

The simulator divided an uplink equally, while the pacer serves some partners first. With a weight of 6 for searched partners it reproduced the real result:
open members at 1.23 to 1.25, and symmetric ones at 1.10. An open member at 2.5 Mbit/s may raise its target to 9. Dependent members filled that,
gave it little because they had ten partners each, and could not be replaced, so it never dialled.

Simulated `homes-100`, mean of seeds 1-6. Rows after the second add to the second.

| Change | Stretch p90 | Public | Symmetric | Origin copies |
|---|---|---|---|---|
| None | 1.192 | 1.245 | 1.099 | 1.205 |
| A rare piece waits while its recipient passes on its others | 1.191 | 1.236 | 1.102 | 1.141 |
| A symmetric target of 8 | 1.157 | 1.185 | 1.102 | 1.143 |
| Of 6 | 1.131 | 1.152 | 1.102 | 1.086 |
| Twice the highest target of a slow uplink | 1.159 | 1.178 | 1.108 | 1.117 |
| A: scarce paths do not count towards the target of the member that is not symmetric | 1.134 | 1.108 | 1.206 | 1.276 |
| A, and B: an open member serves dependent ones first | 1.123 | 1.111 | 1.110 | 1.113 |
| **A, B and a symmetric target of 6** | 1.116 | 1.105 | 1.107 | 1.115 |
| That, preferring candidates that need a search | 1.117 | 1.110 | 1.109 | 1.115 |
| That, searching until two searched partners exist | 1.121 | 1.118 | 1.101 | 1.118 |

A alone gives the open members' upload to others. With B, those get only what the dependent members leave. As many extra slots as the least
target did as well as three times that. Pieces assigned again fell from 67 to 10, and a withholder's still do not wait, because it passes on none.

Real processes on four cores, one run each, with half of the pack and of the deadline:

| Scenario | Complete | Stretch p50 / p90 | p90: public, address-filtering, port-preserving, symmetric | Origin copies |
|---|---|---|---|---|
| `homes-100`, seed 2 | 100% | 1.104 / 1.132 | 1.159, 1.121, 1.128, 1.131 | 1.18 |
| `homes-100-misbehaving`, seed 3 | 100% | 1.119 / 1.155 | 1.162, 1.147, 1.155, 1.185 | 5.40 |

Where the rest went in the first run, from its traces:

- Headers and acknowledgements: the best members have 1.07.
- Crashes: 23 of the 27 members at 1.12 or more had crashed. Most received 1-7% of the pack twice, because an interrupted swap is settled even after
  its piece has come from elsewhere. That is a fixed number of pieces.
- The first 2% take about 4 s longer than the link needs, and the last 2% up to 28 s longer. No member went without partners in between.
- Of the 0.18 extra copies, 0.05 are headers, and 0.07 went to the last three members after the others had left.

With cheaters, the last honest member got one piece every 5 s for 75 s. Free riders never complete, so the origin took the swarm for active and
granted single pieces. They also reconnected every few seconds, reserved its missing pieces and left, which restarted its starvation timer.
Three such sessions in a row now count as a stall. Its own gain was not measured, and the single grants remain: the last two honest members
of the run above had 1.26 and 1.38.

Cheaters also hid withheld pieces. Rescue gave them the rarest ones, which then had three or four holders in a sample, and were not assigned again.
A member with more than 8 rescued pieces no longer counts as a holder. With seed 3, the last 2% of the first 21 honest members to finish took up to
65 s before that change and 18 s after it. The stretch of the four dependent ones among them fell from 1.22-1.24 to 1.08-1.14.

## What stays unsolved

`cgnat-200` has 50 dependent members and 20 open ones, and lasts 259 s. With real processes 77% completed, from 5.4 copies, and serving searched partners first changed nothing. The dependent members took 21 packs from peers, which is about all that the open ones upload. Each could afford one or two searches before the others had left. The origin's budget idles meanwhile, but a free rider makes the same claim as they do, so its rescue stays at 1/32.

In simulation the same mix still completed only 77% as a job of 30 minutes, and 100% as one of 8 hours, with p90 1.8 to 2.0 and 2.4 to 2.8 copies (two seeds).

The limit bounds the supply. The 20 open members upload 20 packs. The first search of each dependent member succeeds 36% of the time, which gives
18 partners and so at most 18 packs. By the second, after 120 s, only the slowest class remains, with a quarter of a pack each. With the origin's
4 copies that is at most 47 of the 50 packs, if none of those partners traded with anybody else, and then no new piece would reach them.

Simulated, mean of seeds 1-4, on top of the bold row above:

| Change | `cgnat-200`: complete | `nat-200`: p90, median copies |
|---|---|---|
| None | 79.6% | 1.43, 1.28 |
| Search candidates first where dependent members outnumber open ones | 80.1% | 1.39, 1.35 |
| An open member gives nearly all to its fullest dependent partner | 81.2% | 1.40, 1.33 |
| Both | 81.2% | 1.39, 1.44 |

Neither was kept. With real processes on four saturated cores, `cgnat-200` completed 74%. `nat-200` with 100 members, a third of the rates and
the pack, and seed 2 took 1.50 copies with p90 1.96, against 1.61 and 2.21 before these changes; the cores were up to 94% busy.

An attempt to complete these members from the idle budget was withdrawn: [bugs/stranded-while-origin-idles.md](bugs/stranded-while-origin-idles.md).
