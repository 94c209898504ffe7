# Piece choice

## Problem

A peer picks the locally rarest piece that one partner has, up to 100 times a second, among 183,106
pieces and up to 40 partners. The simulator must make 2.2e10 such choices with the same code.

## Options

| Option | Cost | Outcome |
|---|---|---|
| A holder count per piece, with buckets by count | At least 183 kB a peer, so 22 GB in the simulator; one update per announcement, about 18 per piece received | Rejected on this arithmetic, not built |
| Count holders on demand, 64 pieces at a time, in a bounded sample from a random word | No state beyond the partners' bitmaps | Chosen |

The sample has at least 32 non-empty words and 8 candidates per piece chosen. Up to 2,048 pieces
that is the whole pack, so the choice is exact. A second-level bitmap of non-empty words keeps a pick
from scanning when few candidates remain. Selection is a radix partition on the bit-sliced counters,
so a batch of 100 costs little more than its sample.

## Measurements

`go test ./internal/peer/picker -bench 'Pick$'`, µs per pick, one run each on a busy machine:

| Pieces, partners | Ripple-carry, one holder at a time | Carry-save, four at a time |
|---|---|---|
| 1,500, 8 | 1.6 | 1.2 |
| 183,106, 8 | 2.4 | 1.4 |
| 183,106, 40 | 10.5 | 4.1 |
| 1,831,060, 40 | 14.4 | 9.4 |

Holders are now counted eight at a time, which overlaps more cache misses ([simulator.md](simulator.md)).

Two ways to make batches cheaper were tried on the simulated festival with 600 members. Both slow the
spread of rare pieces, which the origin's survey then deals again, so neither was kept:

| Change | CPU time | Origin copies |
|---|---|---|
| At most 2 words per piece chosen (7 simulated hours) | 36 s to 34 s | 1.11 to 1.15 |
| Count only 16 holders (3 simulated hours) | 22 s to 21 s | 1.13 to 1.17 |
| Count only 8 holders (3 simulated hours) | 22 s to 18 s | 1.13 to 1.22 |

The first row also includes a change in when a member learns its rate. The guess that holder counting
dominates, from its 47% of an early profile, was wrong once the adder was cheaper: the rest is cache
misses spread over sampling, reserving and storing.

## A mistake

Rescue first scanned the whole bitmap, since it must find an extinct piece anywhere. A lone member
asks about once per piece, so its download was quadratic: 77% of its CPU at 1.9 million pieces. The
scan now ends once it has enough pieces that no partner holds, because nothing can be rarer.
