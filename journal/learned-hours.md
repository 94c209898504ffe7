# Learning members' hours

## Problem

Uneven swaps completed 92.8% of `households` only because [the policy](uneven-policy.md) assumed that audience's 16-hour night. On `part-time` they
gained 0.6 points, and donors gave under 1% of the pack against a cap of 10%. The check of claims discarded stated hours, and a recipient met only the donors of its own coordinator.

A fluid prototype had shown the way: sample each member's remaining online time, and order recipients by the chance of completion that a piece adds. It read
every member's true past, and had no check of claims. The questions were who observes what, how to keep the swarm's sample unbiased, and what a liar gains.

## The model

| Question | Options | Choice |
|---|---|---|
| Who predicts | The coordinator, which would send 16 quantiles. Or the member, from a sample of the swarm | The member. It needs the prediction for its other packs and for the edition, and without a coordinator. The coordinator runs the same code as its check |
| Resolution | Intervals; slots of 15 minutes marked by any report | 128 slots, rounded to the nearest. Marking every touched slot would add 6% to a session of 4 hours. A day is two words, and a prediction takes 1.7 µs |
| Members that finish | Leave them out; splice their records as Kaplan and Meier do; cut each record where an always-online member would finish | The cut. It does not depend on the hours, so it adds no bias, and an audience without slow members still gives partial days |
| Unknown hours | A uniform share of every slot; leaving after a uniform share of them | Leaving. The first made a release of minutes look as uncertain as a day |
| Compressed time | Shorter days in a short release, as before | An explicit `day` in the scenario. A real release of 12 hours has real days |

`[2]uint64` for a set of slots made a forecast take 2.7 s. A struct of two words stays in registers: 0.9 s.

## Constants

The forecast's fluid model, 5,000 members, mean of seeds 1 and 2. It is 0.3 to 0.9 points above the simulator. Each row changes the first, and the cells are percent complete.

| | `households` | `part-time` | `time-zones` |
|---|---|---|---|
| One for one, with assist | 87.8 | 86.5 | 77.0 |
| A risk of 15%; a recipient asks for uneven swaps with 75% of its upload | 93.9 | 90.6 | 86.4 |
| A risk of 5%; 25%; 35% | 93.9; 93.6; 93.3 | 90.9; 90.1; 90.0 | 86.4; 86.1; 85.9 |
| No discount for a delivery that can wait; a linear one | 93.8; 93.9 | 90.5; 90.6 | 86.0; 86.3 |
| A least gain of 0.03; 0.3 | 93.9; 93.9 | 90.6; 90.6 | 86.4; 86.4 |
| It asks with all of its upload | 94.0 | 90.8 | 86.8 |
| The same, and counts on 90% of that | 94.2 | 90.9 | 86.9 |
| **The same, a risk of 10%, and a donor's margin of 10%** | 94.2 | 91.0 | 86.9 |

Few constants matter. With a risk of 10%, a member with four times the required rate counted as at risk before anything was known, and the property test of liars
failed. Assuming at least an eighth of the unknown hours fixed that and cost under 0.1 point.

A property test then failed once in 2,000 cases: a donor with two minutes to spare gave more, because an offer stays in force for a round. It now leaves two rounds.

## Across coordinators

| Option | Traffic between coordinators | Verdict |
|---|---|---|
| One coordinator pairs everybody | Every introduction twice, and a single point of failure | Not built |
| Lend donors | A contact for each pair, in messages of a few pairs | Not built |
| Recipients register everywhere | A handshake for each, and the evidence is elsewhere | Not built |
| **Share recipients anew in each round** | 20 bytes for each recipient and round, and the recipient's side of each introduction | There is no state to repair. The record of who has met stays with the donor |

## Results

`pollen-lab sim --scale 8`, seed 1, with assist, one run each. `commuters` and `shift-work` were written after the constants were fixed. The first three audiences'
figures for one for one are from `--scale 16`, 32 and 16.

| Percent complete | `households` | `part-time` | `time-zones` | `commuters` | `shift-work` |
|---|---|---|---|---|---|
| One for one | 86.4 | 85.7 | 76.4 | 79.7 | 78.0 |
| Assumed nights | | | | 81.3 | 81.5 |
| Learned hours | 93.5 | 90.5 | 86.2 | 90.9 | 82.7 |
| With 30% declining | 93.1 | 89.8 | 84.8 | | |
| Forecast | 94.3 | 91.3 | 86.4 | 92.1 | 83.6 |
| Share of the extra pieces that went to members who still missed | 4% | 21% | 18% | 15% | 42% |

Hours that do not repeat daily gain little over the assumed nights, but lose nothing.

**Wrong guess:** that `--scale 32` would do for tuning. It gave 88.8% and 83.0% where `--scale 8` gives 90.4% and 86.1%. With pieces of 32 MiB, a tenth of the
introductions found a donor that had reserved all that it lacked, or that needed nothing of its recipient.

**What stands in the way.** On `part-time` donors give 3.5% of the pack, because a pair has one uneven swap and few members are online together. On `time-zones` the median donor gives 9.4%, so
the cap binds. That also sets its stretch p90: 1.231 before entry swaps, and 1.253 with their wait of three minutes, which weighs on the fastest class.

## Liars

The simulator's liar claims the highest priority, reports no deliveries, admits no progress, never donates, and states that it leaves when it would lack a fifth of the pack.
Honest members lose 0.2 points on `households` and 0.3 on `part-time`, but **0.9** on `time-zones`, against a target of 0.5. There every donated piece is used, so about 0.4 is
the missing donations alone: 30% declining cost 1.3.

| `time-zones --scale 32`, a tenth lying | Honest members complete | A liar's mean gain, of the pack |
|---|---|---|
| Every statement fills seven eighths of the futures | 83.0% | 9.8% |
| **As many as statements have proved true in the swarm** | 83.1% | 7.7% |
| The same, and reported progress is raised by the swarm's share of unreported swaps | 82.8% | 7.5% |
| The same, and the rate too | 80.4% | 6.7% |

The last row failed because donors report all uneven swaps, so a recipient's evidence needs no correction. The chosen row gives 85.35% at `--scale 8` instead of 85.19%, and `part-time` with
stated hours keeps its 91.2%. A member that has finished looks offline, so it proves no statement once its partners show it to hold 95%.

Not built: refusing members that report nothing. A liar would report, and its missing donation would remain.

## The dashboard

Error of the estimate in points after a quarter, half and three quarters of the release; one for one, `--scale 64`.

| | `households` | `part-time` | `time-zones` |
|---|---|---|---|
| Learned hours, and arrivals at their recent rate | +3.0, +2.0, +0.9 | -2.1, +5.7, +1.0 | -0.4, +1.0, +2.0 |
| **The assumed households while the observed hours agree** | -0.7, -1.7, +0.1 | -2.1, +5.7, +0.6 | -0.8, +0.9, +2.0 |
| **The same, with the audience in `audience.toml`** | -0.8, -1.4, 0.0 | -1.7, -0.4, -0.7 | -1.4, +0.1, +0.4 |
| With uneven swaps and no `audience.toml`, `--scale 16` | -0.8, -1.6, +0.3 | -6.8, +4.6, +0.5 | -4.5, -1.5, +1.8 |
| With uneven swaps and `audience.toml`, `--scale 32` | -1.5, -1.3, +1.0 | +0.8, +7.5, -1.0 | -1.6, -0.9, +3.0 |
| **The same, with a tolerance of 10 points instead of 5** | -1.6, -1.0, -0.6 | +0.1, +1.1, -1.1 | -2.0, -0.7, +2.9 |

Two things cannot be learned in time. Everybody is online in the first hours, which then do not repeat. And nothing shows when the others will join: a fifth of `part-time` has not by half time.
So the operator declares the audience, and the dashboard drops the declaration when the observed hours contradict it. The first tolerance was within the error of two samples of 128, and dropped a true one.

Enabling uneven swaps after a quarter, with pieces of 256 KiB, gained 2.3 points on `households` and 3.6 on `time-zones` (`--scale 16`). The dashboard had stated 3.0 and 6.5. On `time-zones` the coordinators' allowance of pairs
binds, which accrues only while the setting is on. The dashboard now applies that rule, but the comparison has not been repeated: its test does not scale the allowance.

## 1,000 real members

`part-time` does not survive compression: at 37.5 s an hour its fast members finish within the 30 s that a donor leaves out, and the simulator gains only a point. So the real runs use
`time-zones-1000`; [results.md](../docs/results.md#part-time-members) has them.
