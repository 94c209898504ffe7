# A fast member that joins late

## Problem

In `late-fast-joiners`, members with 32 Mbit/s join a few with 4.5 Mbit/s that are far ahead. Their links need 9 s, and they took 27.

1. **The start.** The first piece arrives after 1.0 to 1.6 s, of which the probe takes most. Partners that are far ahead take it once, and hold most of what it buys. 32 pieces took 3.9 s.
2. **The partners' uplinks.** Eight slow members send 136 pieces a second in all, to each other and to three or four fast ones, whose links take 122 each. Traces showed 30 to 80. No choice of
   partners or pieces changes that sum, so swaps alone cannot reach a stretch of 1.8. Matched rescue exists for this case, but its plans began after 30 s.

## Options

Real, 20 members. Stretch is the median over the fast members that arrive after 10 s, against 9 s, for each seed.

| | Seeds | Stretch | 32 pieces, s | Origin copies |
|---|---|---|---|---|
| Before | 1 to 4 | 3.36, 2.27, 2.22, 4.08 | 3.6 | 2.4, 3.2, 3.1, 3.4 |
| 16 starter pieces | 1, 4 | 2.58, 3.79 | 2.0 | 2.4, 3.2 |
| 32 starter pieces | 1 to 4 | 2.31, 2.68, 1.90, 3.06 | 1.3 | 2.4, 2.8, 2.9, 3.0 |
| Those, and the plans after 6 s | 2 to 4 | 1.99, 1.87, 2.05 | 1.3 | 3.9, 3.3, 4.9 |
| Those, and the plans after 3 s | 2 to 5 | 1.69, 1.62, 1.69, 1.68 | 1.3 | 4.5, 4.4, 5.2, 4.9 |

The chosen rules, alternately with 8e918c83, on seeds of which two were new; 21 late members each:

| Seeds 1, 6 and 7 | Stretch | Its p90 | 32 pieces, s | Origin copies |
|---|---|---|---|---|
| 8e918c83 | 2.71, 4.10, 3.19 | 4.15 | 3.9 | 2.2, 3.2, 2.4 |
| **4837e09a** | 1.77, 1.78, 1.83 | 1.95 | 1.8 | **4.8, 4.8, 4.6** |

Every feasible member completed in all of these runs.

## Decision

**Starter pieces** cost nothing on the whole, because they are the rarest and replace handovers. They save two seconds, so only a member whose link needs under a minute gets them. The roster together
gets at most half a copy, which leaves `simultaneous` and `festival` none. They count towards a member's tenth, so a free rider still has at most a fifth.

**The plans start after 3 s for a member that arrives after the first copy.** That doubles the origin's egress here. It is what a job ten times as long already did, each piece is
paid for with an upload, and `matched_rescue_percent` limits it. Above 100 s of link time nothing changes, because the plans start at 0.3 of that.

**For every member** it was rejected. In simulation it helps those behind NAT (stretch p90 of `cgnat-200` 3.4 to 2.8, of `symmetric-40` 2.4 to 1.7) for few copies. But members that are
short of CPU time look like members without partners: `lab-200` on too few cores cost 6.4 copies where other runs of that seed had 1.3, in one run whose load was also higher.

## What stands in the way

The plan itself: 1.2 s to the first piece, 3 s of delay and 1.25 times the link's time make 1.72.
