# The ordered files at the deadline

A member fetches the operator's ordered files with a random film between each two, so that its partners always want something from it.
A member that misses the deadline can therefore hold random films and lack ordered ones. The target is that 95.5% of `part-time` holds all ordered files at the deadline.

Simulated, one for one, `--scale 32`, seed 1. "May miss" refers to a quantile of the member's [expected online time](learned-hours.md).

| A member puts the ordered files first | Holds them |
|---|---|
| Never | 94.8% |
| If it may miss them in the interleaved order, at the 10% quantile | 95.4%, also at `--scale 8` |
| The same at the lowest sample | 95.5% |
| The same, and it makes no rarest-first picks | 95.8% |
| The same with four times the time as a margin | 96.0% |
| **If it may miss the whole pack, at the 10% quantile** | **96.05%**, and 95.95% at `--scale 8` |
| The same at the lowest sample | 96.05% |

The first rule is the obvious one, and it reacts too late, probably because a member learns of its long absences only once the time is gone.
Each step towards reacting earlier gained, so the chosen rule reacts at the first doubt about the pack. It needs no estimate of the interleaved order either.
Stretch p90 stayed at 1.160, and that of `lab-200` and `long-80` did not change.

The price is that members with the same order have less to swap. In `festival` at `--scale 64` with three ordered films, the share rose from 98.2% to 100%, and
the origin's copies from 1.70 to 2.01. The lowest sample made that 2.24 without any gain, hence the quantile.

A [smaller edition](smaller-edition.md) competes for the same hours. With one, about 1.5 points fewer hold the ordered files in full quality, because those members get the edition first.
