# Planning assist, and the operator's total

## Problem

On `households` 86% complete while most of the budget is unused. Assist started at half time, so it could send only 25
of the 45 copies allowed, and it gained 0.47 points.

## Method

Simulation of 3,750 members (1/32) with 8 MiB pieces, 128 sessions, seeds 1 to 3 and `origin.assist_limit=67.5GB`. Dividing
the budget by 32 would make the first copy last 21 hours, so assist counts 32 times against it (`--assist-weight 32`).
A gain is against the same seed without assist. One member is 0.027 points.

The ceiling is low. Sorting seed 1's members by what they lack without assist, 45 copies complete about 41 of them: 1.1 points
with perfect knowledge. The gain grows with the square root of the bytes.

## Options

| Plan | Gain in points, seeds 1 / 2 / 3 | Copies at full scale |
|---|---|---|
| Second half only, rate over one rotation, margin of 2% (before) | 0.43 / 0.51 / 0.48 | 25 |
| Whole window, swap rate over 3 h, margin of 2 min | 0.21 / 0.21 / 0.35 | 41 |
| The same with a margin of 6 min, and reserved pieces counted as missing | 0.29 / 0.48 / 0.37 | 41 |
| The second row with stated hours | 0.35 / 0.32 / 0.37 | 45 |
| **Chosen:** the second row, and the origin replaces swaps that are open in the margin | 0.75 / 0.85 / 0.85 | 41 |
| The same, asking only for a shortfall above 4% of the remaining swaps | 0.56 / 0.59 / 0.48 | 39 |
| The same with 10% | 0.40 / 0.37 / 0.37 | 29 |
| Chosen, with stated hours | 0.88 / 0.69 / 0.77 | 45 |
| Chosen, with a margin of 1 min | 0.72 / 0.80 / 0.75 | 41 |
| Chosen, with a margin of 6 min | 0.75 / 0.61 / 0.80 | 41 |
| Chosen, ordering by the shortfall alone | 0.85 / 0.77 / 0.93 | 41 |

The aim was 1 point, and 0.82 misses it. The rows from the fifth on are compared with runs without assist that also lack the
replacement of open swaps; that rule alone may account for up to 0.1 points.

The first guess was that more time and a better rate were enough. They made it worse. A list of every assisted member
showed why: about a dozen ended one to three pieces short, since a piece that is reserved for a swap with a slow partner
is not requested from the origin. The old 2% margin had hidden part of that.

The same list showed assist going to members that finish without it. Waiting until a shortfall is certain lost more than
it saved, probably because the requests then come at the end, when the budget's rate is the limit.

What remains is spent before the first night on members that then switch off. With 45 copies that budget could not be sent
later anyway. A small limit can, so it is released with the cube of the elapsed time: an eighth by half time. The exponent
was not varied. Stated hours remove that waste and yet gain nothing: members with a long night ahead then get early assist,
and several of them would have finished without it. That is the next thing to remove.

A short job with one copy of assist (5 Mbit/s ± 15%, 60 s), before and after:

| Run | Complete before | After | Origin copies before | After |
|---|---|---|---|---|
| Simulation, 60 members, 33 MB, five seeds | 68-93%, mean 79% | 82-92%, mean 87% | | |
| Real processes, 24 members, 31 MB, three seeds | 100 / 100 / 96% | 100 / 100 / 100% | 1.34 / 1.21 / 1.37 | 1.68 / 1.53 / 1.76 |

So where nearly everybody finishes anyway, the earlier start and the larger margin use a third of a copy more of the limit.
Half the margin gave 94% in that simulation. Its real runs were on overloaded cores, where almost nobody finished with any
build, so the margin stays.

The cap of a tenth of the pack stays. With 45 copies the largest shortfall worth serving is about 5.5%, so the cap binds
only liars. Named members are exempt, since the operator vouches for them.

## The total

Counting after sending loses bytes in a crash, and a sync for each write is too slow. So the origin stores a reservation of
up to 10 s of budget ahead, and admits only reserved bytes. The process exits when the total is spent, because the kernel
would go on accepting 120,000 members' connections. Fixed shares need no agreement between origins, as for the budget.
