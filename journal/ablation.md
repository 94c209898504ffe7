# Which origin and partner rules pay

## Problem

Most rules of the origin and of partner selection were added after one run with one seed. A model's design review estimated
that 500 lines of them would move no figure. The simulator could not judge all of them, because it had its own copies of
the demand timing, the redial delay and the request depth.

## Result

Seven of 81 rules were removed, about 65 lines. **Wrong guess:** that a rule without effect in lab-200 has none. Demotion,
the cap at a multiple of the median rate and arrival pacing moved nothing, or almost nothing, in the first 14 scenarios, and
each paid once a scenario was written for its purpose. The bounded catch-up was removed and put back: the check on fresh
seeds showed that `straggler` took 19% longer without it.

## Method

A `go build -overlay` wrapped the deciding expression of each rule in a function that returns either its value or a neutral
one, and records whether the two ever differ. Each rule was disabled alone, for seeds 1-20 of every scenario in which they
differed: about 15,000 simulator runs. Partner and matching rules skipped `liars`, `origin-crashes` and `assist`. The
scenarios from `burst` on ran only for rules that were still in doubt.

The `r-` scenarios (700 runs) use real peers, origins and coordinators in `testbed/systemsim`, for rules that the simulator
lacks or that depend on events within one of its steps. Syncs took no time there.

| Scenario | Definition |
|---|---|
| lab, ten | lab-200; the same with 10 members |
| tight, misbehaving, nat, origin-crashes | Those files with 80 members |
| chaos | 80 members, 3 crashes each, a tenth permanent |
| liars | 80 members: 15% withholders, 5% rate liars, 5% holdings liars |
| cohorts, pair | small-cohorts and pair-crash, with rates spread by 30% and 10% |
| staggered | festival-staggered with 80 members, a quarter of the pack and of the rates, 4 MiB pieces, 40 sessions |
| slow | rehearsal-pack with 400 members over 100 s and 400 kB/s |
| crowd | 400 members, 8 MB, 1 MB/s, 128 sessions |
| assist | 60 members of 5 Mbit/s ± 15% near the deadline, one copy of assist |
| burst | 60 members that arrive within 1 s, 24 MB |
| rate-liars, withholders | 80 members: 5% rate liars on slow links; 30% withholders |
| trickle, tight-small, slow-trio | 8 staggered members; 6 with a tight budget; 3 on slow links |
| uneven-pair, straggler | pair-crash at 0.4 and 2 Mbit/s; two members, the second 4 s late, 100 ms round trips |
| r-burst, r-slow, r-tight | 24, 36 and 16 members, 3 MiB, links at about 4%: within 1 s; over 20 s; with 60 kB/s |
| r-pair, r-cohorts, r-correct | pair-crash; small-cohorts with 8 MiB; 12 members and one correction |

## Each rule alone

A cell is the baseline, then the mean paired difference with its 95% interval. It shows the clearest effect in that
direction, among those of at least 3 standard errors and 1% (10% for connections per member and coordinator copies). With
thousands of comparisons, a few dozen near that threshold are chance. p50, p90 and p99 are stretch; a pair of runs with an
infinite value is left out. "Cheaters" and "rate liars" are the share of the pack that they got from the origin. A rule
without a verdict is kept.

### Initial seeding

| Rule | Worse without it | Better without it | Verdict |
|---|---|---|---|
| Seed again for a new cohort | cohorts p50 0.70 +0.016 ± 0.007 | - |  |
| Bootstrap pieces go to the fastest first | crowd p90 1.76 +0.10 ± 0.01 | - |  |
| Weight is the square of the rate | ten p99 3.28 +1.19 ± 0.04 | misbehaving rate liars % 5.22 -1.54 ± 0.13 |  |
| A rate counts up to a share of the budget | ten p90 1.28 +0.30 ± 0.01 | lab p99 1.84 -0.14 ± 0.02 |  |
| A rate counts up to a multiple of the median | rate-liars cheaters % 5.39 +5.31 ± 0.23 | - |  |
| Similar rates are equal in a tiny swarm | slow-trio p50 0.80 +0.24 ± 0.01 | slow-trio p90 1.99 -0.68 ± 0.02 |  |
| An unknown rate is the median | - | - | undecided |
| A restarted member keeps its rate | uneven-pair p50 0.80 +0.028 ± 0.003 | uneven-pair copies 1.46 -0.057 ± 0.006 |  |
| Pacing during a burst of arrivals | - | - | see below |
| Bounded catch-up in the fair queue | straggler p50 0.15 +0.028 ± 0.000 | straggler copies 1.87 -0.057 ± 0.000 |  |
| The grant window starts small | - | - | invariant |
| A starved member is one piece ahead | - | withholders p90 2.05 -0.090 ± 0.048 | **removed** |
| Seeding prefers a member's candidates | - | - | **removed** |

### Availability samples

| Rule | Worse without it | Better without it | Verdict |
|---|---|---|---|
| Samples after seeding | liars p50 1.13 +0.56 ± 0.08 | staggered copies 1.27 -0.20 ± 0.10 |  |
| The fastest members are asked | liars p99 3.61 +1.26 ± 0.19 | misbehaving p50 1.36 -0.16 ± 0.05 |  |
| The fullest replies are ignored | liars p90 1.39 +3.81 ± 1.76 | liars cheaters % 11.2 -0.9 ± 0.2 |  |
| A piece's recipient is not a holder | rate-liars p99 3.17 +1.01 ± 0.38 | - |  |
| A full sample returns pieces that nobody holds | ten copies 1.63 +0.50 ± 0.02 | staggered copies 1.27 -0.11 ± 0.07 |  |
| A sample after a duplicate | origin-crashes copies 1.18 +0.73 ± 0.03 | - |  |
| One interval of delay after seeding | crowd copies 1.47 +0.075 ± 0.021 | - |  |
| No such delay in a tiny swarm | - | - | undecided |
| A piece has one interval to spread | withholders copies 3.54 +0.040 ± 0.015 | - |  |
| No sample that cannot be conclusive | - | - | invariant |
| The recipient of a lost piece is demoted | withholders p99 4.91 +0.67 ± 0.21 | - |  |
| A duplicate cancels a large loss | - | - | undecided |
| Losses beyond one copy are paced | - | - | invariant |
| The interval grows while samples are inconclusive | - | rate-liars p99 3.17 -0.11 ± 0.06 | **removed** |
| A reassigned piece has three intervals | - | withholders p90 2.04 -0.13 ± 0.07 | **removed** |
| Lost pieces go to the fullest respondents | liars rate liars % 5.03 +0.32 ± 0.18 | ten p50 1.06 -0.020 ± 0.003 | **removed** |

### Rescue, assist and sessions

| Rule | Worse without it | Better without it | Verdict |
|---|---|---|---|
| Rescue share | liars cheaters % 11.2 +69.4 ± 0.2 | misbehaving rate liars % 5.22 -0.41 ± 0.25 |  |
| The least rescued member goes first | liars cheaters % 11.2 +3.0 ± 0.1 | - |  |
| A batch is divided by the active members | misbehaving copies 4.39 +0.26 ± 0.05 | misbehaving p99 6.24 -0.85 ± 0.34 |  |
| The batch starts small | - | misbehaving p99 6.24 -1.46 ± 0.36 | see below |
| The least recently assigned candidate | - | - | see below |
| A full sample rescues untradable pieces | straggler p50 0.15 +0.011 ± 0.000 | staggered copies 1.27 -0.080 ± 0.050 |  |
| No rescue during seeding | - | - | invariant |
| Released members count as active | - | - | invariant |
| The fastest idle sessions are kept | crowd p90 1.76 +0.16 ± 0.02 | - |  |
| Return times are spaced | crowd copies 1.47 +1.53 ± 0.03 | - |  |
| Assist commits a whole shortfall | assist complete % 58.7 -2.3 ± 1.5 | - |  |
| The cheapest shortfall goes first | - | - | see below |
| Assist only in the second half | assist complete % 58.7 -23.0 ± 1.7 | assist connections 24.1 -3.6 ± 0.2 |  |

### Demands

| Rule | Worse without it | Better without it | Verdict |
|---|---|---|---|
| One swap time between batches | misbehaving p50 1.36 +0.056 ± 0.037 | liars p90 1.41 -0.100 ± 0.057 |  |
| That delay doubles | misbehaving p50 1.36 +0.056 ± 0.037 | liars p90 1.41 -0.100 ± 0.057 |  |
| It does not double without partners | - | - | see below |
| A minimum delay between batches | - | - | undecided |
| An unanswered demand is repeated | - | - | invariant |
| A stale demand is withdrawn | - | - | see below |
| A changed rate is reported | ten p99 3.28 +4.08 ± 0.09 | ten copies 1.63 -0.25 ± 0.01 |  |
| A first rate is reported while waiting | - | - | undecided |
| A large batch is renewed halfway | - | - | **removed** |

### Partners

| Rule | Worse without it | Better without it | Verdict |
|---|---|---|---|
| Slow partners are replaced | staggered p90 1.77 +0.51 ± 0.16 | staggered connections 173.9 -23.1 ± 8.8 |  |
| Not while the uplink is busy | lab copies 1.10 +0.41 ± 0.07 | lab p90 1.33 -0.074 ± 0.012 |  |
| Up to a third at once | - | staggered connections 173.9 -30.3 ± 6.3 | see below |
| The replacement connects first | cohorts p90 0.95 +0.14 ± 0.06 | ten p90 1.28 -0.14 ± 0.02 |  |
| Idle partners stay below the target | misbehaving connections 119.9 +77.9 ± 13.0 | crowd p99 2.25 -0.10 ± 0.07 |  |
| An idle partner frees its slot at once | slow p90 1.48 +0.15 ± 0.02 | nat p99 6.51 -1.18 ± 0.45 |  |
| Rate limit on connections | misbehaving connections 119.9 +244.5 ± 20.8 | crowd p99 2.25 -0.33 ± 0.04 |  |
| An empty member keeps few partners | crowd connections 47.7 +8.6 ± 0.1 | crowd p99 2.25 -0.14 ± 0.06 |  |
| A new member dials every free slot | slow p90 1.48 +0.025 ± 0.013 | lab p99 1.84 -0.068 ± 0.024 |  |
| Others dial half of them | staggered p99 6.37 +0.38 ± 0.25 | crowd copies 1.47 -0.027 ± 0.018 |  |
| More partners for a faster link | staggered p99 6.37 +1.02 ± 0.46 | tight connections 149.9 -33.9 ± 1.4 |  |
| Long backoff after an unproductive session | misbehaving p99 6.19 +3.34 ± 0.86 | misbehaving cheaters % 15.9 -0.4 ± 0.2 |  |
| Backlog limit | ten p99 3.28 +1.05 ± 0.07 | - |  |
| A higher limit for answers | r-slow p50 1.61 +0.089 ± 0.048 | slow p99 2.60 -0.17 ± 0.10 |  |
| Full request depth for a single partner | r-cohorts p50 0.60 +0.085 ± 0.016 | r-pair copies 1.48 -0.083 ± 0.037 |  |
| Not starved before the first swap | chaos copies 1.10 +0.053 ± 0.032 | - |  |
| Repeated starvation is detected sooner | misbehaving p99 6.24 +0.63 ± 0.20 | - |  |
| Stall detection | chaos p99 2.29 +0.089 ± 0.055 | misbehaving p99 6.24 -1.50 ± 0.40 |  |
| A shorter stall timeout in the endgame | chaos p99 2.29 +0.089 ± 0.055 | crowd copies 1.47 -0.14 ± 0.01 |  |
| The stall timeout follows the piece rate | slow copies 3.94 +0.10 ± 0.03 | - |  |
| The last pieces go to faster partners | r-burst p50 1.43 +0.045 ± 0.026 | - |  |
| A shorter starvation timeout without partners | - | - | **removed** |

### Matching

| Rule | Worse without it | Better without it | Verdict |
|---|---|---|---|
| Matching by rate | slow p99 2.60 +0.41 ± 0.09 | crowd p99 2.25 -0.15 ± 0.06 |  |
| Candidates from enclosing groups | lab copies 1.10 +1.83 ± 0.09 | misbehaving p90 2.24 -0.26 ± 0.15 |  |
| The leaf scales with the swarm | misbehaving p90 2.24 +0.39 ± 0.22 | lab p99 1.84 -0.17 ± 0.04 |  |
| Public members are reserved for restricted ones | nat connections 61.9 +7.3 ± 1.3 | nat p99 6.51 -0.82 ± 0.46 | with the quota |
| Candidates behind the same router | never ran | never ran | invariant |
| Rate probe | crowd p90 1.76 +0.13 ± 0.01 | chaos p99 2.27 -0.14 ± 0.07 |  |
| No probe in a small swarm | ten copies 1.63 +0.15 ± 0.01 | ten p99 3.28 -0.72 ± 0.05 |  |
| Backoff after short introductions | pair p90 0.98 +0.011 ± 0.006 | - |  |

## Verdicts that the table does not explain

- **Lost pieces to the fullest respondents** moved figures both ways, by little, and took 35 lines. Without it a rate liar
  gets about 0.4% more of the pack from the origin.
- **Near the threshold, so repeated on seeds 21-60:** arrival pacing (burst p99 +0.18 ± 0.11), replacing up to a third of
  the partners (burst p99 +0.20 ± 0.13) and the least recently assigned candidate (misbehaving p99 +0.59 ± 0.35).
- **Just under the threshold, in origin copies:** the small first batch (r-slow +0.34 ± 0.24) and withdrawing a stale
  demand (pair +0.012 ± 0.007).
- **The cheapest shortfall first** is documented behaviour, and removing it saves no code.
- **Invariants** bound an attack or guarantee progress in a case that no scenario has. One of them, skipping samples that
  cannot be conclusive, was removed until `TestIdleMemberCostsNoBytesUntilRevoked` failed.
- **Undecided** rules take a few lines each, and these runs seldom or never produced the case for which they were added. A
  duplicate cancelled a large loss in 3 of 20 corrections, and the minimum delay between batches covers a sync.

## What the shared demand schedule showed

With 200 members, 64 sessions and a 1 MB pack, the last member received one piece every 3.2 s and missed the 60 s deadline
in 5 of 6 seeds. Released members that had completed still counted as active, so the origin cut its batches, and it doubled
a delay that was meant for swaps although it had no partner. Not doubling without partners left 1 miss in 24 seeds, at the
reduced rescue rate. Counting a released member for at least 30 s instead of 60 s left none, with the last completion at
12-42 s. The cause remains: an origin never learns that a released member has completed.

## The removals together

Simulation, seeds 201-220, the build without the seven rules minus the build with them.

| Scenario | Complete % | p50 | p90 | p99 | Copies | Cheaters % |
|---|---|---|---|---|---|---|
| lab | 0 | -0.000 ± 0.001 | -0.005 ± 0.015 | +0.003 ± 0.010 | +0.008 ± 0.006 |  |
| tight | 0 | +0.004 ± 0.004 | +0.000 ± 0.004 | +0.006 ± 0.087 | -0.001 ± 0.016 |  |
| chaos | +0.062 ± 0.230 | +0.001 ± 0.002 | -0.010 ± 0.022 | +0.045 ± 0.096 | -0.005 ± 0.010 |  |
| misbehaving | 0 | -0.014 ± 0.059 | -0.055 ± 0.234 | +0.223 ± 0.535 | -0.014 ± 0.029 | -0.158 ± 0.189 |
| liars | 0 | -0.001 ± 0.002 | -0.008 ± 0.037 | -0.170 ± 0.118 | -0.003 ± 0.008 | +0.007 ± 0.039 |
| withholders | 0 | -0.002 ± 0.004 | -0.213 ± 0.133 | -0.178 ± 0.461 | -0.009 ± 0.010 | -0.052 ± 0.010 |
| cohorts | 0 | 0 | 0 | 0 | -0.000 ± 0.000 |  |
| ten | 0 | -0.017 ± 0.003 | 0 | 0 | +0.043 ± 0.004 |  |
| staggered | +0.062 ± 0.131 | -0.002 ± 0.002 | -0.032 ± 0.070 | +0.194 ± 0.346 | +0.001 ± 0.016 |  |
| nat | 0 | +0.001 ± 0.005 | -0.009 ± 0.024 | +0.105 ± 0.158 | -0.001 ± 0.019 |  |
| origin-crashes | 0 | -0.000 ± 0.006 | +0.002 ± 0.005 | -0.021 ± 0.070 | +0.003 ± 0.013 |  |
| slow | 0 | +0.001 ± 0.002 | +0.005 ± 0.018 | +0.060 ± 0.088 | +0.011 ± 0.025 |  |
| crowd | 0 | -0.000 ± 0.004 | +0.003 ± 0.009 | +0.014 ± 0.069 | +0.010 ± 0.029 |  |

Real processes: b638abb and this build side by side on 8 shared cores, with 40 members, 24 MB and a deadline of 65 s
(pair-crash is unchanged). Cells list the seeds from 1. This build also has a restructured engine, so the differences are
not those of the removals alone.

| Scenario | Build | Stretch p90 | Origin copies | Last honest member, s |
|---|---|---|---|---|
| lab | b638abb | 2.13, 1.36, 1.33, 3.21, 1.81, 3.04 | 1.16, 1.14, 1.25, 1.10, 1.11, 1.09 | 46, 47, 45, 46, 46, 46 |
| lab | this | 2.25, 1.35, 1.36, 3.40, 1.29, 2.93 | 1.10, 1.24, 1.40, 1.12, 1.16, 1.10 | 45, 45, 45, 46, 45, 47 |
| tight | b638abb | 1.20, 1.19, 1.21 | 1.20, 1.17, 1.22 | 44, 44, 45 |
| tight | this | 1.19, 1.23, 1.20 | 1.19, 1.13, 1.17 | 44, 45, 44 |
| misbehaving | b638abb | 5.05, 2.44, 3.25, 4.06, 4.30, 3.63 | 5.09, 4.62, 5.84, 4.86, 5.66, 5.22 | 63, 53, 64, 54, 64, 61 |
| misbehaving | this | 3.08, 3.00, 3.04, 4.12, 3.41, 2.59 | 4.79, 4.36, 5.25, 5.75, 4.71, 4.47 | 58, 55, missed, missed, 57, 51 |
| pair-crash | b638abb |  | 1.27, 1.48, 1.50 | 130, 125, 132 |
| pair-crash | this |  | 1.44, 1.44, 1.44 | 124, 126, 135 |

In `misbehaving`, one of the 30 honest members missed the deadline in 2 of 6 runs of this build and in none of b638abb,
whose last member had under 5 s to spare in four. In 200 simulated seeds of that scenario, somebody missed in 90 with the
seven rules and in 97 without them; the last completion moved by -0.2 ± 1.2 s and p50 by +0.04. That neither blames the
removals nor excludes a regression. Seeds 4-6 ran four at a time, with the cores 60-70% busy.

## Open

- Among many cheaters, stall detection and the small first batch each cost the fastest honest members 1.5 of stretch p99.
  A likely cause is that they use up the rescue share early; that was not traced.
- Reserving public members for restricted ones costs 0.8 of p99 in `nat`, where public members are not scarce.
