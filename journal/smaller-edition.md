# A smaller edition

Strictly one for one, about 14% of `households` and `part-time` cannot get 48 GB by the deadline, and no scheduling changes that ([the bound](households-bound.md)).
Most of them could get the same films in 12 GB. Targets: 94.5% of `households` and 92% of `part-time` hold one or the other, and the full pack loses at most 1.5 points.

## An edition is a named pack

It needs no new transfer, storage or wire format: one catalog field names the full pack and its root. It gets no assist and no uneven swaps, and never counts as complete.

| Which file stands for which | Verdict |
|---|---|
| A flag for each pair | A hundred flags for a festival, and the next correction must repeat them |
| A field in the file table | Changes the table's format for every pack, and an edition's members need both tables anyway |
| **The path, with another video or audio extension. None or two matches are an error** | Chosen. The operator's record keeps the pairs, so a takedown finds every file that has ever stood for the contents |

| After a correction of the full pack | Verdict |
|---|---|
| Refuse it until the edition is updated | An urgent withdrawal would wait for an encoder |
| Republish the edition without the affected files | Needs the edition's source, and is a second change that a crash or a recovery can separate from the first |
| **The edition names the root that it stands for, and is suspended while the pack has another** | Chosen. It fails safe: a correction that leaves the originals alone moves the root in the same change, and anything else suspends |

A suspended edition was first closed on the member. Two of 140 simulated histories then wrote off a piece, because a partner still waited for its repayment, and enough write-offs
exhaust a pair. It now stays open and paused, without its keys. One whose table has not arrived is still closed, since an open store could confirm no takedown without it.
Its open swaps were at first written off, which the histories excused. It now sends the owed pieces from its spool without a store, and a takedown spares them for a few minutes, as it does in an open one.
`TestEditionThatIsSuspendedBeforeItsTableSettlesItsSwaps` had nine or ten write-offs before that.

## Who takes it

A member that takes the edition needlessly may lose the full pack, and one that decides late loses both. Simulated, one for one, `--scale 32`, seed 1.
Cells have the percentage that is complete, and that holds one or the other.

| Rule | `part-time` | `households` | `time-zones` |
|---|---|---|---|
| No edition | 85.7 | 86.3 | 76.0 |
| The median of a fixed prior of hours is too short | 85.2, 89.2 | 82.8, 96.4 | 72.7, 92.9 |
| The median of the [learned hours](learned-hours.md) is | 84.9, 94.1 | 85.1, 96.3 | 73.4, 93.1 |
| And wait while the 10% quantile is 1.5 times the edition's time | 85.2, 92.8 | 86.2, 96.3 | 74.8, 92.5 |
| The same with the lowest sample | 85.0, 93.9 | 86.0, 96.2 | 74.4, 93.0 |
| A margin of 1.25, and a member that has begun no longer waits | 85.0, 94.0 | | 74.4, 93.1 |
| The same, but only under a chance of 25% instead of 50% | 85.4, 92.6 | | 75.3, 92.3 |
| **Under 40%** | 85.1, 93.3 | | |

Waiting is the main gain: the member learns its hours meanwhile, and each whole film that it gets makes its edition smaller. Without the hysteresis, members switched back and forth,
because every piece of the edition made it safe again.

The threshold trades one share for the other. The forecast, which runs the same rule, gave these shares and costs to the full pack, in points:

| Chance | `part-time` | `households` | `time-zones` | `commuters` | `shift-work` |
|---|---|---|---|---|---|
| 25% | 92.6, 0.4 | 96.5, 0.2 | 93.4, 0.3 | 95.8, 0.7 | 95.0, 1.0 |
| 40% | 92.6, 0.4 | 96.5, 0.3 | 93.5, 0.8 | 96.1, 1.0 | 95.2, 1.1 |
| 50% | 92.8, 0.5 | 96.5, 0.6 | 94.3, 1.5 | 96.4, 1.1 | 95.3, 1.4 |

A half reaches the limit on `time-zones`. The step from a third to 40% was meant to widen the margin of `part-time`, and did nothing: at `--scale 8` both give 92.3%.
That is a point less than at `--scale 32`, so small samples flatter this rule. `commuters` and `shift-work` were simulated only after the choice; [results.md](../docs/results.md#a-smaller-edition-and-the-first-films) has them.

The rule first waited for a measured swap rate, which a member without partners never gets; holding 1/128 of the pack now suffices. In a swarm too small
for the upload test the uplink stays unknown, and the member takes an edition only by choice.

## The edition's swarm

The fear was that slow members who leave when done would strand each other. They do not: the origin sends 1.5 to 2.3 copies of the edition, nearly all by seeding, and 7 in `commuters`.
In `regional-800` only eight members take one of 7.5 GB. All of them end with it or the pack, but they cost 7.8 copies of it, since so few rarely meet.

One trap showed only at `--scale 8`. The edition of `households` cost 1.52 copies of the full pack, 1.06 of them in [matched rescue](matched-rescue.md).
A member that once lagged uploaded to the origin with its whole uplink, so its swaps with four to six partners stayed under 10%, and it went on lagging.
Without matched rescue the shares were the same (96.3%). An edition now uses it only for a member without partners, and costs 0.37. The upload [now yields to swaps](matched-rescue.md#the-upload-goes-last).

## Real processes

In `edition-60` a day takes 150 s, and many members finish the edition in their last half minute online. It gives 91.7%, as simulated, but gave only 78% and 82% in two runs
whose members waited 32 s for a core instead of 12 s. The rule takes the uplink for the rate, so its margin of 1.25 does not cover a computer that is slower than its link.
The earlier rule, which did not wait, gave 91.7% on one overloaded core.
