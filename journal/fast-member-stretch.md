# Stretch of the fastest members in a short job

## Problem

`long-80` with 48 members and 400 MB, portable, should have a stretch p90 of 1.15 with crashes and 1.10 without. **Both are missed, and nothing here changed them.**
Seven members have 100 Mbit/s and a bound of 32 s, so p90 is the third best of those.

## Where the time goes

Real processes on 16 virtual cores, seed 1, 0.72 crashes for each member in 210 s. The traces of a member that took 38.5 s:

| Part | Seconds | Stretch |
|---|---|---|
| 1,460 pieces at a steady 43 a second, which is 90% of the nominal rate. Headers and acknowledgements take most of the rest. The origin gives the other 65 | 34.0 | 1.06 |
| The start | 2.6 | 0.08 |
| The last pieces | about 1.9 | 0.06 |

- In a swarm of 16 on busy cores, the first grant came at 0.5 s, the first request at 1.0 s, and the first swapped piece at 1.8 s: a new pair's credit starts at one block.
- So 1.10 leaves 1.3 s for both ends, which is less than that first piece. The slower classes have a median of 1.12 at this size. With 1,600 MB on separate machines p90 is 1.11.
- In most runs one fast member needs 6 to 14 s to reach its rate, and sets p99. It tends to get fewer pieces from the origin, which suggests a low first estimate of its rate. That was not confirmed.
- A restart costs a fast member about 3 s, mostly the same start again.

## Options

| Rule | Meaning |
|---|---|
| Urgent | [Urgent pieces](first-films.md), which also expedite a member's first and last 32 |
| A | A member expedites partners that advertise 1.5 times its rate |
| B | A member says that it waits, to all partners, for a rotation after its uplink was under 90% busy |
| N | A pair is expedited for its first two pieces |

Seconds of the third best fast member. The two cells of one pair ran side by side, and the pairs one after another, on a host whose other load fell from the first to the last.

| | Before | Urgent | And A, N | And B, N |
|---|---|---|---|---|
| Seed 1, no crashes, stopped at 44 s | 43.9 | 43.7 | 41.6 | 41.5 |
| Seed 2, the same | 39.8 | 38.9 | 37.7 | 37.9 |
| Seed 1 with crashes; the last two stopped at 44 s, with other crashes | 38.5 | 39.0 | 39.8 | 38.8 |

The same build varied by more between rows than any rule gains, so A, B and N were not kept. They are in the commit "Try expediting faster, idle and new partners", and deserve a comparison side by side with the
unchanged build. The one whole run shows what urgent pieces may cost:

| | Stretch p50, p90, p99 | Origin copies | CPU s/GB | Whole at 50% |
|---|---|---|---|---|
| Before | 1.127, 1.192, 1.294 | 1.097 | 21.4 | 60% |
| Urgent | 1.124, 1.222, 1.320 | 1.111 | 22.2 | 56% |

**A failed method.** Four swarms at once on eight virtual cores each were about 90% busy, and every variant took 44 s or more. This scenario needs about 13 cores.

## Three seeds, before and after

Did the changes from ab91d7e4 to e66fc886, urgent pieces among them, slow this job? Real processes on 32 virtual cores. The builds alternated, and each ran the two variants side by side on 16 cores each:

```sh
bin/pollen-lab run scenarios/long-80.toml --json --seed 1 --set members=48 --set pack.size=400MB \
  --set network.portable=true --set deadline=210s    # without crashes: --set crashes.per_member=0
```

In all twelve runs every member completed, and there was no violation. Steal time is how long the 32 virtual cores waited for the host during both variants, which used about 2,650 CPU seconds.

| Crashes | Seed | Build | Stretch p50, p90, p99 | Origin copies | CPU s/GB | Whole at 50% | Steal time, s |
|---|---|---|---|---|---|---|---|
| Yes | 1 | Before | 1.150, 1.298, 1.346 | 1.069 | 24.7 | 67% | 175 |
| Yes | 1 | After | 1.121, 1.213, 1.267 | 1.104 | 21.9 | 55% | 9 |
| Yes | 2 | Before | 1.129, 1.209, 1.286 | 1.076 | 20.3 | 58% | 6 |
| Yes | 2 | After | 1.134, 1.196, 1.319 | 1.110 | 21.5 | 67% | 5 |
| Yes | 3 | Before | 1.127, 1.226, 1.386 | 1.120 | 20.8 | 57% | 46 |
| Yes | 3 | After | 1.146, 1.257, 1.407 | 1.080 | 22.6 | 55% | 123 |
| No | 1 | Before | 1.137, 1.284, 1.380 | 1.081 | 23.9 | 68% | 175 |
| No | 1 | After | 1.103, 1.217, 1.287 | 1.075 | 21.0 | 69% | 9 |
| No | 2 | Before | 1.101, 1.177, 1.317 | 1.092 | 19.7 | 68% | 6 |
| No | 2 | After | 1.108, 1.190, 1.242 | 1.076 | 20.7 | 69% | 5 |
| No | 3 | Before | 1.109, 1.180, 1.258 | 1.105 | 20.1 | 68% | 46 |
| No | 3 | After | 1.120, 1.273, 1.470 | 1.082 | 22.4 | 69% | 123 |

- **No cost in stretch is visible, but the noise could hide a few percent.** In seeds 1 and 3 the build with more steal time is the slower one. In seed 2, where both were quiet, p90 differs by 0.013, once in each direction.
- **CPU time per GB may have risen by 5-6%.** That is the difference in seed 2, and the medians differ by 5%. Steal time moves it by more, and the cause was not profiled.
- The median of origin copies rose with crashes (1.076 to 1.104, inside the earlier range), and fell without (1.092 to 1.076).
- Both builds miss both targets for p90 in every run.
