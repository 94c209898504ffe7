# Fewer, steadier partners

## Problem

Each partner costs a router entry, buffers and wake-ups. A member kept at least 8, accepted twice its target, and lowered
that target every 500 ms while its uplink was full. It then dropped every partner that it happened to examine while over the limit:
745 in ten minutes in a unit test with constant pair rates. The simulator never adapted the target, so it showed none of this.

## Changes

1. The target follows the mean utilization of a window that grows from 500 ms to one rotation. It rises below 0.95, falls from 0.98, and
   stays in between. A fall that had to be reversed is not repeated for a time that doubles.
2. A fall drops only the slowest partners beyond the limit.
3. The limit is the target plus the least target, and no longer twice the target.
4. The least target is 4 plus one for each MB/s, where it was 8 plus that.

## Options

Simulated, with the loss model. Cells are the means of seeds 1 to 3: stretch p90, partners at a time, connections for each member.

| | `long-80` | `homes-100` | `wan-80` | `lab-200` |
|---|---|---|---|---|
| Before | 1.246, -, 76 | 1.131, -, 66 | 1.378, -, 77 | 1.246, -, 46 |
| Changes 1 to 3, rising below 0.90 | 1.204, 18.1, 69 | 1.137, 13.6, 59 | 1.265, 19.6, 64 | 1.253, 14.5, 45 |
| That, with half the room above the target | 1.145, 15.0, 58 | 1.128, 11.6, 46 | 1.279, 17.4, 55 | 1.250, 11.5, 34 |
| The second row with a least target of 6 | 1.146, 15.9, 61 | 1.127, 10.7, 45 | 1.266, 17.9, 59 | 1.239, 11.5, 38 |
| With 4 | 1.141, 12.9, 53 | 1.119, 7.8, 33 | 1.257, 16.6, 59 | 1.234, 8.5, 34 |
| **Chosen:** with 4, rising below 0.95 | 1.130, 13.2, 53 | 1.113, 7.9, 34 | 1.247, 17.0, 63 | 1.236, 8.7, 34 |

| Least target | `households`, 1,875 members, seed 1: complete, p90 | `cgnat-200`, seeds 1 to 4: p90, origin copies |
|---|---|---|
| 8, not adapted | 86.7%, 1.179 | 1.466, 1.12 |
| 6 | 86.9%, 1.137 | 1.316, 1.20 |
| 5 | 86.9%, 1.130 | 1.342, 1.20 |
| **4** | 86.9%, 1.123 | 1.388, 1.15 |
| 4, plus two for each MB/s | 86.9%, 1.128 | 1.310, 1.12 |
| 4, plus one for 2 MB/s | 86.8%, 1.128 | 1.433, 1.22 |
| 3 | 86.6%, 1.119 | 1.411, 1.23 |

**Wrong guess:** that fewer partners would trade speed for memory. Stretch p90 fell with them. The likely cause is that a slow member
divides its uplink among fewer pairs, so a fast member gets more from each of its slow partners. At 3 the slow members no longer fill
their uplinks, and fewer complete. The price in these small swarms is up to 0.04 origin copies.

Real processes: `long-80` with 40 members, a quarter of the rates, 100 MB and no crashes. One run each, all four at once on
shared cores that were 83% busy.

| | Stretch p50 / p90 | CPU s/GB | Anonymous MB, p50 | Origin copies |
|---|---|---|---|---|
| Before | 1.19 / 1.84 | 35.3 | 19.3 | 1.08 |
| Changes 1 to 3 | 1.21 / 1.77 | 32.8 | 17.7 | 1.08 |
| And a least target of 6 | 1.23 / 1.81 | 32.4 | 15.8 | 1.16 |
| **Of 4** | 1.20 / 1.51 | 31.9 | 15.9 | 1.10 |

## Fast links under loss

On 40 machines a pair carried about 2.5 Mbit/s, so members at 100 Mbit/s needed 42 partners. They reached those only after 9 s, and then
rested at 95.9% of their link, inside the dead band. Now the first target assumes 300 kB/s for a pair, 48 connections may open at once, and a new
partner is not dropped. Simulated stretch p90, seeds 1 to 4 and, for `households` at 1/64, seed 1:

| | `long-80` | `wan-80` | `households` |
|---|---|---|---|
| Before | 1.136 | 1.258 | 1.155 |
| The faster start | 1.132 | 1.243 | 1.155 |
| And a dead band of 0.985 to 0.997 for every target | 1.118 | 1.237 | 1.180 |
| Instead: a target rises while 0.75 more partners would fill the link, falls from 0.995, and is held after a raise | 1.117 | 1.210 | 1.178 |

**A mistake that only the full job showed.** The last row looked harmless at 1/16 and 1/32 scale. With uneven swaps among 120,000 members, each dip
of the utilization raised a target and renewed its hold, and after nine hours the mean was 27 partners and rising. So only targets
of 24 or more are held, and smaller ones fall from 0.98 again. Refusing every raise above 0.85 unless the last had helped cost
`long-80` 0.03, and was not kept.

## Symmetric members

A slow symmetric member needs 10 partners to stay off the origin in `homes-100`. On `households` at 1/16 scale, seed 11, stretch p90 was 1.110
with 1.5 times the usual target, 1.125 with 2.5 times, which slowed the reachable members, and 1.116 with **1.5 times but at least 10**.

The minimum of 10 was removed once open members served dependent ones first ([router-entries.md](router-entries.md)).

## Short jobs

The least target of 4 made `lab-200` worse than at e5322c3, which the simulator had not shown. Real processes: 60 members, a third of the
rates, the pack and the budget, on four cores that were up to 89% busy at the start. Seeds 1 and 2.

| | Stretch p50 | p90 | Origin copies |
|---|---|---|---|
| e5322c3 | 1.123, 1.122 | 1.51, 1.41 | 1.25, 1.22 |
| A least target of 4 | 1.138, 1.149 | 1.48, 1.52 | 1.59, 1.36 |
| In a short job, 4 more in the least target, and so 8 more in the limit | 1.128, 1.137 | 1.37, 1.31 | 1.22, 1.20 |
| **4 more in the target only** | 1.132, 1.132 | 1.31, 1.40 | 1.23, 1.20 |

The median remains 0.01 higher, also in the slowest class and with e5322c3's partner count, so the count is not its cause.
A member with a scarce path keeps no spare partners: they raised p90 of simulated `nat-200` from 1.42 to 1.56, and without them it is 1.38.

## Large changes of holdings

Removing 150,000 of 183,106 pieces with 80 partners held the engine for 247 ms and queued 35 MB. It now takes 11 ms and one
shared bitmap of 23 kB (`BenchmarkRemovingMostPieces`): the picker recounts each partner once, by words.
