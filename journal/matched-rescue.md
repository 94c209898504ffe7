# Matched rescue

## Problem

Members with too few partners missed the deadline while the origin used a tenth of its budget: 21-26% of `cgnat-200`, and 82% of those without UDP in
`regional-800`. A free rider makes the same claims, and [an earlier attempt](bugs/stranded-while-origin-idles.md) that trusted partners' reports gave it the pack.

## Evidence

| Option | Verdict |
|---|---|
| Partners' reports of deliveries | Withdrawn earlier: one false report is enough |
| A proof of holding pieces that no origin gave | Not built. A member without partners, or with a new disk, has none |
| **A byte uploaded to the origin for each byte** | Chosen. The origin counts it itself, it costs what a swap would, and the uplink is idle anyway. Acknowledgements cost about 3% |

Other rescue used to be slowed but never refused, so a free rider got 25% of the pack in `homes-100-misbehaving`, and all of it given time. It now needs the same upload
after a tenth, and gets 10% (simulated). A lone member and up to four are exempt, since the first copy gives each more than a fifth anyway.

Cheaters that do upload now finish from the origin instead of not at all: that scenario takes 12.0 copies instead of 4.5. So does a program that overstates its rate, which
looks stranded. Neither saves a byte of upload, and the limit bounds both.

## The limit

A volume, like `assist_limit`, needs a stored count, which lost disks and replaced origins have broken several times. A share of the rate that accrues from the start of
the process needs none, and the audit can check it at every instant. It also keeps something for late arrivals. The price is that a restart forfeits what was unspent, and that in
`regional-800` the last 14 hours' part arrives after the demand has ended: 37-42 of 50 copies are used. Releasing more early was considered, and is exact only with stored state.

At first each correction reset it too. In a real cluster in which most members lost their disks, 23 of 25 then finished in time, with 101 of 345 MB used.

## Who asks

Figures are simulated unless stated, with one change at a time.

| Rule | Result |
|---|---|
| A plan for the deadline, and one for 1.9 times the link's time after 2 minutes | `cgnat-200` 100% in three seeds; `long-80` and `festival` unchanged to every digit. A real late member needed 95 s for a job of 16 |
| Ask only for unreserved pieces | A real late member among slow ones had 94% after 52 s, and waited 42 s more for the rest. One that lags now asks for those too, and finishes after 52 s |
| The second plan after 30 s | `cgnat-200`: stretch p99 14-35 became 9-11 |
| "Idle" judged by the mean swap rate | `households --scale 32` spent 0.6 copies, 19 at full scale, for one member: just after a start, everybody with little slack looked idle |
| "Idle" only after 10 minutes, and no second plan in an audience that the limit cannot affect | `households`: none |
| The same plans during a live stream, real processes | Reachable viewers took 3 MB each from the origin, for a pack of 10 MB. The plans for the link now pause then: 4.9 origin copies instead of 6.5 |
| Stop at half of the total | History NAT 8400036 failed: each doubling of the total leaves exactly half |
| Take at most half of what the total leaves | It passes, 299 s after its last fault |

## Order

`regional-800`, seed 31, 4 MiB pieces, with TCP punches. Its 60 fast members behind carrier NAT find four to eight partners in their whole download, because a port search takes all
router entries for two minutes. They need about 60% from the origin, and the limit binds in every row.

| Plans, in times of the link's | Stretch p90: all, at 100 Mbit/s, behind carrier NAT |
|---|---|
| One of 1.9; of 2.8; of 1.55 | 2.06, 3.22, 2.40; 2.51, 3.11, 3.10; 1.79, 3.82, 3.43 |
| 2.6 first, then 1.75 | 2.04, 2.89, 2.86 |
| The same, with one copy kept from large lags | 2.02, 2.88, 2.87 |
| 2.6 first, then 1.5; **1.55** | 1.99, 2.96, 2.89; 2.16, 2.98, 2.90 |
| Members that have had under 35% first | 1.93, 3.98, 3.61 |

The last row but one also differs by 1% more overhead for each piece and by other changes, and repeats differ by about 0.1. The rows lie on one frontier, so the overall target of 2 is
met only in some seeds: more needs more supply, or more partners behind carrier NAT.

Without TCP punches the limit cannot cover all. Serving the slow members whose swaps would miss the deadline before the other slow ones raised the feasible share
from 98.9% to 99.8%, and from 97.0% to 98.1% in seed 1. A larger reserve for the deadline's plan, or keeping 5% back, changed nothing.
A claim alone once reserved the member's whole remainder, which a free rider could use to block everybody. It now reserves at most eight times what the member has matched.

## The upload

| Finding | Change |
|---|---|
| The simulator has no loss on the way to a server. At 0.3% and 40 ms one connection carries 6 Mbit/s, and six real members at 30 Mbit/s all missed the deadline (`stranded-lossy-6`) | Up to 16 connections: all finish, after 63 of 100 s |
| The probe underestimates the same path, so such a member could count as too slow | An idle member uploads until that has measured its link |
| Named members at 12 kB/s uploaded before they had stated a shortfall, and their receipts waited behind it: 5 of 8 runs of the test failed | No upload where assist will complete the member |
| After the deadline, members that uploaded shared the rate meant for false claims, and 4 of about 130 histories needed over 10 minutes | They get the matched share of the rate. The bytes are the same |

## Scarce reachable upload

Restricted members with similar links all advanced at one pace, and the reachable ones finished before any of them. The coordinator now states the least progress to serve.
Restricted members complete, simulated, with 30% restricted and 15% reachable:

| Share of the reachable upload that is planned with | Even | 0.6 | 0.8 | 1.0 |
|---|---|---|---|---|
| 40 members with equal links, no matched rescue | 0% | 25% | 0% | 8% |
| 400 with equal links | 18% | 52% | 47% | 38% |
| 600 with equal links, 2 GB | 30% | 48% | 51% | 52% |
| 600 with unequal links that arrive over two hours | 42% | 50% | 48% | 47% |

0.7 was chosen. With it and 40 real members, 5 of 12 finished instead of 1, without matched rescue. Unequal links already concentrate the upload, so they gain less.
Without any help from the origin the chosen members end about a tenth short, because reachable ones keep a tenth for other partners: 200 members completed 72.5% instead of 70%.

## Replaced tests

`TestKnownIssueStrandedMembersMissTheDeadline` became `TestStrandedMembersMeetTheDeadline`, with the same plan. `stranded_members_miss_history.py` became a seed of `regression_histories.py`.

## Independent test

Two faults were found and fixed: [a missing file table](bugs/rescued-member-lacks-table.md) and [a full router queue](bugs/upload-to-origin-fills-queue.md). After that, five to seven
real members that could reach only the servers all completed with correct files: with 0.5% loss, behind one shared router, with an upload limit, after an upgrade from the
last release, and across a correction, a restart, a pause, an address change and the loss of an origin. The replaced tests are as strict as the former ones.

Where the link is shaped on the member's own interface, the stated upload rate can stay at 1.5 to 2.3 times the true one. Behind a router it is 0.95 of it.

## The upload goes last

The upload first had the priority of a swap and up to 16 connections, and counted as use of the uplink. A member that once lagged then swapped little, looked for no further partners, and
[went on lagging](smaller-edition.md#the-editions-swarm). The guess was that `detectIdleUplink` was wrong, but it measured truly: the swaps were idle, because of the upload.

A swap and a matched piece cost the same byte, and only the swap is free for the origin. So the upload now has the lowest priority and is left out of the utilization. With a strict priority a starved
connection would time out, so a block that has waited for 2 s queues like a swap's. Beside four partners at 20 Mbit/s, 16 connections now take under a tenth of the uplink instead of four fifths.

It does not help `regional-800`, whose lagging members have too few partners to be displaced. Stretch p90, simulated, before and after: 2.06 and 2.08 in seed 2, 2.11 and 2.12 in seed 31, and 2.01 and 1.88 in seed 1 with 4 MiB pieces.

What stands in the way there is the limit's pace. Those two seeds spend 37 of its 54 copies, because the rest accrues after the last arrival. With 60% of the budget they spend 43, still less than half of it until the deadline, and reach 1.91 and 1.95.
A share that starts higher and falls would do the same. It was not built, because a correction or a new deadline restarts any such curve, and only a stored count would then keep the half.

## Assist on an uplink that swaps fill

`TestAssistServesNamedMembersThatMakeNoSwap` failed in 2 of 140 runs, twice over. Its uplinks of 12 kB/s carry the acknowledgements of 200 to 400 kB/s. In each failure two named members had found a swap that did not stall.
It brought 3 kB/s and filled the uplink's queue, so the origin's pieces came at 65 kB/s. One of them then waited 11 s for its last reserved pieces, with a whole pack still to come.

| Change | The last named member's last piece, of 60 s |
|---|---|
| None | 45 to 54 s in 138 runs, and late in two |
| A window of grants as large as the budget allows. The wrong guess was that the receipts' delay limits the rate | Late in 1 of 16: the acknowledgements do |
| A named member whose swaps would bring under an eighth has no partners while an origin's pieces arrive. Reserved pieces count as overdue while a later pack needs assist | 42 to 52 s in 24 runs |
| The same during the first copy | 41 to 54 s in 60 |
| No demand without a candidate, whose repetition took 2 s | 38 to 54 s in 268 |

What remains is the time for the acknowledgements, and one stalled swap at the start of the second pack. An earlier cause was that a grant which superseded a swap counted as a swap.

## Open

- Real `cgnat-200` completed 95% and 91% on four cores that were so overloaded that fast members had a stretch of 38 and 55. With half the members it completed 100%.
