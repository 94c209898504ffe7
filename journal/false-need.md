# Making a false need earn nothing

## Problem

With a tenth of the members lying, the median liar got 20% of the pack from donors and finished at a stretch of 0.90. Liars also took nearly all
assist, whose gain fell from 0.75 points to 0.03. A claim was trusted, and bounded only by its size.

## Options

| Option | Verdict |
|---|---|
| A ticket for a rate that finishes only near the deadline | Not built. Donors are present only in the hours in which liars are. An honest member needs 2% of the pack an hour then, which by calculation leaves a 20 Mbit/s liar 11% |
| Match a claimant with slow partners | Not built. It fills its link with more of them |
| Compare the claim with the member's own reports | Not built. It stops only a liar that forgets to falsify both |
| Receipts that a member signs for its partners | Not built. It would stop false reports, but the peer protocol would have to enforce the signatures |
| **Partners report what the member delivered** | Chosen. It needs no change to trading, and costs 6 kB of acknowledgements and tickets for each member |

The coordinator passes the reported progress and rate to the functions with which an honest member computes its claims, so there is no second policy.

## Uneven swaps

The `need-liar` of the lab and the simulator also reports nothing, which is the worst case: everybody then looks a tenth slower.

| `households-uneven --scale 16`, simulated | Trusted claims | Checked claims |
|---|---|---|
| Complete without liars, seed 1 | 92.53% | 92.49% |
| Honest members complete with liars, seed 11 | 91.53% | 91.75% |
| The median liar's gain, of the pack | 20% | 0.14% |
| The median liar's stretch; 1.094 with the setting off | 0.90 | 1.103 |

The last three rows also differ by later changes to partners and to the simulator. The mean liar gets 6.6% and the mean honest member 4.1%: a liar with a
slow link has a true need, and the missing reports add to it. A liar still saves its donation, as any modified program can.

In a property test, no pattern of throttling lets a member with four times the required rate finish more than 1% sooner than without lying.

## Assist

Assist is 0.04% of the pack for each member, so a few liars within the error of a ticket can take it all. Assist alone, `--scale 32`, seed 1; one member is 0.03 points.
Without assist, 86.01% of the honest members complete beside liars.

| Order at the origin | Silent liars: complete, their share of assist | Liars that report (a patched simulator) |
|---|---|---|
| The claim, but at least the ticket less 10% of the pack | 86.31%, 80% | 86.61%, 61% |
| The same, with all that was received counting as shortfall | 86.34%, 69% | |
| The claim, but at least the ticket less 2% | 86.28%, 78% | 86.73%, 35% |
| **The same, and the ticket allows for unreported swaps** | 86.43%, 50% | |

**Wrong guess:** that liars without a ticket took the capacity that was free between two honest demands. Limiting them to an eighth changed no digit.
All takers had tickets: silence made members that would just finish look short. The limit stays, because it bounds what false claims cost
an operator whose honest members need little.

At first a shortfall above 30% got no ticket. But evidence starts from nothing after a correction or a coordinator's restart, and then everybody in need
looks like that. Such a ticket now moves a claim back by a tenth of the pack at most. Gain of assist in points, seed 11:

| | No fault | Coordinator restarts at 18 h | Silent liars; their share of assist |
|---|---|---|---|
| No ticket above 30% | 0.74 | 0.45 | 0.47; 46% |
| **A bounded penalty** | 0.74 | 0.77 | 0.38; 58% |

## Real processes

`households-uneven-1000` ([uneven-swaps.md](uneven-swaps.md#1000-real-processes)), with uplinks at the festival's scale. Cells are honest members, then liars.

| Uplink | Members | Mean extra pieces, of the pack | Median stretch of those that finish |
|---|---|---|---|
| From 14 Mbit/s | 486, 64 | 0.2%, 0.4% | 1.23, 1.16 |
| 7 to 14 | 234, 16 | 2.7%, 5.9% | 1.23, 1.14 |
| 3.5 to 7 | 133, 17 | 19%, 16% | 0.96, 0.96 |

The median liar got no extra piece. Its stretch was 1.15, and 1.16 with the setting off.

## Rates after a restart

In 13 of 500 histories a liar got one or two uneven swaps. Its rate had been measured over too few reports after a coordinator's restart, or over
its own downtime. Requiring two report intervals fixed 7 of those seeds, and a new measurement at each registration the other 6.
The wait costs about 0.1 point: 92.21% against 92.31% with `--scale 16`, and 91.31% against 91.52% with `--scale 32`. The runs at full scale precede it.
