# The policy of uneven swaps

The introductions and the piece size still stand. [Learned hours](learned-hours.md) replaced the assumed nights and the tickets.

## Problem

On `households` 86.6% complete one for one. The aim was 92%, with at most 10% extra from a donor, 200 kB of coordinator egress for
each member, and 256 router entries in 120 s. Five points are members at 1 Mbit/s, whom nothing saves. Of the other 8.4, only 5.1 fall
short by less than 30% of the pack. So the aim needs shortfalls of up to 40% covered, most of them caused by a night that nobody announced.

## Tickets and introductions

The festival needs 130 to 400 million introductions, and four members in five are behind NAT.

| Design | Egress for a pair | Verdict |
|---|---|---|
| A signed ticket for a slice of the donors; the recipient dials, with a relayed `Signal` | About 200 B, by calculation | Over the whole allowance. Not built |
| **Both sides get a list in each round, and derive the time to connect** | 35 B, simulated | The donor's own list is the ticket, so the peer protocol needs none |

## Method

Policies were compared in a fluid model that calls the product's `uneven` package: 7,500 members with 16 times the piece size, no
assist, seeds 1 and 2, one second a run. It starts from 86.5%, and later became the forecast's model. Cells are percent complete.

## Piece size

**Wrong guess:** that the donors' upload or the coordinators' egress would bind. With 256 KiB pieces neither does. A recipient that arrives after
eight hours can meet donors worth about a third of the pack, at two pieces each, whatever the policy.

| | 256 KiB | 1 MiB |
|---|---|---|
| With a lead of 4 | 90.6 | 93.0 |
| Everybody states true hours (an earlier form, with a lead of 4) | 91.1 | 93.3 |
| Egress for introductions, each member, at 25 B a pair | 83 kB | 26 kB |
| Origin copies for first pieces | 0.66 | 2.62 |

So `publish` chooses pieces up to four times as large when the setting is on. A balance of 2 pieces is then four times as many bytes.

## Who asks

Each row changes the one in bold. In these runs the lead was 8, and a donor counted on a quarter of the time left.

| A member without stated hours plans for | 256 KiB | 1 MiB |
|---|---|---|
| 60% of the time left | 89.9 | 91.5 |
| **50%** | 90.3 | 91.7 |
| 40% | 90.2 | 91.8 |
| The time left less 16 hours, and 95% of it after half time (chosen, generalized to several days) | 90.8 | 92.9 |
| 50%, and donors give at most half as much as they still lack, not as much | 89.9 | 91.0 |
| 50%, and donors give without that limit (chosen: twice, which is all that three for one allows) | 90.6 | 92.5 |
| 50%, with the egress allowance released evenly, not mostly in the first half | 89.9 | 91.7 |
| 50%, with half the attempts an hour | 89.9 | 91.7 |
| 50%, with two coordinators; three | 89.2; 88.6 | 91.2; 90.8 |
| 50%, ordered by the claim alone; by the claim plus all that was received | 90.3; 90.2 | 91.8; 91.5 |

Asking only for a certain shortfall gave 88.2 with 256 KiB and 92.2 with 1 MiB, in earlier forms of the policy. The precaution is
expensive: over half of all extra pieces go to members that would have finished anyway. Serving certain shortfalls before
precautionary ones changed nothing. The 16 hours are those of the audience that `forecast` assumes; another audience gets less from them.

| Ticket | 256 KiB | 1 MiB |
|---|---|---|
| Covers the claim in half of the time left | 89.9 | 92.4 |
| In a quarter | 90.6 | 93.0 |
| **In an eighth** | 90.9 | 93.1 |
| A quarter, for up to 80% of the pack instead of two thirds | 90.6 | 93.0 |

An eighth raised a liar's mean gain from 18% to 26% of the pack, so the lead was 4 at first. The simulator then showed a larger gain from 8.

## What the fluid model hid

The first run in the full simulator, at 1/32 scale, completed 86.6% against 86.0% without the setting.

| Change | Complete |
|---|---|
| A mistake of the model: one scaled swap of 96 MiB took the whole link for several steps, and idled the member's partners | 89.2% |
| Recipients aimed at the deadline itself, with a margin that shrank to zero and without their reserved pieces. They now count those, and aim at 1/40 of the release earlier | 91.6% |

Three more changes, each by itself at 1/16 scale, from 91.88% and 91.43% for seeds 1 and 2. All were kept.

| Change | Points |
|---|---|
| A lead of 8 | +0.31, +0.37 |
| A donor counts its donations in its rate. It had taken their effect for a shortfall | +0.19, +0.17 |
| An assumed night raises a claim to at most half of the pack | +0.08, +0.08 |

## Result

`households-uneven` with `--scale 16`, and seed 11, which was not used for tuning. One run each.

| | Honest members complete | Stretch p50 / p90 | Coordinator kB a member |
|---|---|---|---|
| Neither setting | 86.37% | 1.094 / 1.107 | 90 |
| Assist alone | 87.12% | 1.093 / 1.107 | 90 |
| Assist alone, a tenth lying | 86.40% | 1.094 / 1.108 | 91 |
| Uneven swaps alone | 91.91% | 1.168 / 1.236 | 136 |
| **Both** | 92.11% | 1.167 / 1.234 | 135 |
| With 256 KiB pieces | 90.79% | 1.139 / 1.185 | 185 |
| With stated hours | 92.72% | 1.134 / 1.217 | 116 |
| With 70% punch success | 91.80% | 1.166 / 1.232 | 138 |
| With two coordinators | 91.48% | 1.163 / 1.230 | 133 |
| With a tenth lying | 91.53% | 1.206 / 1.249 | 151 |

With all 120,000 members and that seed, 92.79% complete with both settings and 86.43% with neither, at a stretch p90 of 1.230 and 1.108.
For each member there are 1,285 introductions, 821 hole punches, 1,061 uneven swaps and 140 kB of coordinator egress, 45 kB of it for these.

All of this is simulated. One pair of runs with 1,000 real processes gained 5.1 points where the simulator
gains 4.8 ([uneven-swaps.md](uneven-swaps.md)). A run of 80 real processes completed 71, as did its simulation.

Beside uneven swaps, 39 copies of assist add only 0.2 points. A liar gets 0.4% of the pack from assist, and a tenth of the members lying
take nearly all of it. From uneven swaps the median liar gets 20% of the pack and the luckiest 45%, for a stretch of 0.90: lying pays, as
much as a true need of that size. That led to the [check of claims](false-need.md), which these runs lack.
