# One budget for all servers

## Problem

A coordinator in its own process had its own limit of 125 MB/s, and the pack's simulator did not charge it. The operator pays for those bytes too.
Their need is uneven: about 0.5% of the budget over a festival, 7% while it arrives, and most of it while a large audience is admitted or fails over.
And coordinators must go on when the origins are lost, which they cannot tell from a partition.

## Options

| Option | Outcome |
|---|---|
| A fixed share | At 10% it wastes 9.5% most of the time, and is still too small for a failover |
| The origin hands out tokens | No waste. But tokens in transit count against a window's slack of 150 ms, and without the origin the coordinators have nothing |
| The origins lend, and coordinators own little | With the origin lost, the acknowledgements of reports alone exceed that |
| Coordinators own much and lend it | Losing them then slows the first copy and the live stream by as much |
| Take a share back when its port refuses connections | A firewall refuses too |
| **A base share of 10%, and loans of rate for 5 s in both directions** | Chosen. A third of the coordinators lost costs 3.3%, and the origins lost leave 2 MB/s |

Only the first and the last were worked out in numbers; only the last was built. The base does not follow the number of members, because
each invitation would then change the division, and two servers with different catalogs could exceed the budget.
At first each coordinator could borrow only its own part of 80%. With one pool, a restarted origin would have to assume all of it as lent while any coordinator is down.
So one may now have two parts, which serves the loss of half of them: with one of three lost, the others send 75% of the budget instead of at most 53%.

## Asking for the right amount

| Rule | Held ÷ used: steady; in bursts |
|---|---|
| 1.25 × the rate since the last request, and the backlog within 0.25 s | 1.22 in `TestBudgetFollowsTheDemand`; **2.7** among 120,000 real members |
| 1.1 × the mean of a second, the backlog within 2 s, and more whenever no token was discarded | 1.08; 1.42 in `TestBurstsLeaveTheOriginMostOfWhatTheyDoNotUse` |
| The same, but more only after 0.4 s of a backlog that does not shrink | 1.08; 1.35. Chosen |
| The same with 1.05 | 1.03; 1.26, but a quarter of the other writes were held back |

The first rule passed every test with a steady demand. But a probe's acknowledgements arrive as one debt of up to 26 kB, which it took for a rate of 0.5 MB/s, and
held for 1.5 s. In that real run the origins got half of the budget.

The same run showed that a coordinator could not redial an origin whose listen backlog was full of members, and stayed at its base share. A link
now outlasts a slow answer, which costs nothing because loans expire by themselves, and the origin dials too.

One history had `serve` at 1.0004 times its origin's share: its coordinator had added its part of the other origin's rate to the one bucket. It no longer uses that.

## A crowd at an idle coordinator

That rule delayed every start. When 64 members arrived, the coordinator stayed at 2-3% of the budget for three seconds, with a backlog of 5 to 34 kB. It accepts nobody during a debt, and members wait for
an answer before they cause more, so the backlog showed a tenth of the demand. Real, 64 members with a quarter of `lab-200`'s sizes and rates:

| Rule | The median member has 32 pieces, s | The origins' share beside bursts of 2%, 5% and 8% |
|---|---|---|
| 0.4.0, whose coordinator was outside the budget | 1.5, 1.6 | |
| As above | 3.0, 3.2, 3.3 | 0.93, 0.90, 0.86 |
| Four times the base share from a backlog that begins while lending, halved with each request | 2.1, 2.1 | |
| Eight times | 2.0, 1.9 | |
| Four times, then the base share, then the estimate | 2.0, 2.0, 1.9 | 0.92, 0.86, 0.83 |
| **The same, ten times and then once in 10 s** | 2.0, 1.9, 1.9 | 0.93, 0.90, 0.86 |

A first demand that does not wait for the probe gained another 0.2 s on those links, whose probes take four times as long as `lab-200`'s. The wait stays: it saves
[retransmissions](where-the-time-goes.md#the-first-piece-was-not-the-limit) on slow links, and the first copy then starts with known rates.

## Real processes

One origin, four coordinators and 12,000 emulated members that join at 200 a second, in a network namespace with an MTU of 1,500 and the kernel's counters.
A coordinator and then the origin were killed and restarted. The fullest window had 97.7% of 20 MB/s. Outside the faults the origin sent 90-92%, and the
coordinators 6-7%. With 16 coordinators a handshake's p99 was 1.8-2.5 s, against 0.05 s without a budget, on four busy cores.

## The first copy

`festival`, simulated at `--scale 64`. All members arrive in the first ten minutes, which is the worst case.

| Coordinators | First copy | Stretch p90, seed 1 |
|---|---|---|
| Free of charge | 2,625 s; 2,630 with seed 2 | 1.145 |
| Charged, with 1 MiB for each probe, holding 1.25 times their use | 2,950 s | |
| The same, holding 1.1 times | 2,915 s | 1.173 |
| The same, and one member in four is probed; one in eight | 2,830 s; 2,880 s | 1.214; 1.220 |
| **Charged for the probe that a link really sends, holding 1.25 times** | **2,870 s with both seeds, 9% more** | Not measured |

The target was 5%, and is missed. It is not the loans: they waste about 2%. The coordinators' own bytes in that time are about 7% of a copy, and the
acknowledgements of the rate probes, 15 kB for each member, are over half of them. Probing fewer members gets nearer, and costs more stretch than it
saves, because the first copy then finds fewer fast members. A probe over UDP would need no acknowledgements, but a congestion control of its own. It was not tried.
