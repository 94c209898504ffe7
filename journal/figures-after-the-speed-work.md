# The figures after the work on speed

[results.md](../docs/results.md) has the current figures, and [final-figures.md](final-figures.md) those of 0.5.0's last hours.

## Against the targets

Medians of three. The rows of `lab-200`, `long-80` and `fast-minority` with a figure for 0.5.0 time [20edc264](#after-the-withdrawal), and the others e872bdfe, on seeds that no change was tuned on. "Before" is the figure from which the work started, and 0.5.0 ran alternately with the row's build. Real unless stated.

| Work | Before | 0.5.0 | Target | Now | |
|---|---|---|---|---|---|
| [`simultaneous`](failover-at-size.md#120000-members-after-the-changes), one run: complete; stretch p90 | 98.9%; 1.23 | | 99.9%; 1.18 | **99.82%**; 1.14 | Missed; met |
| Its failover, p50 / p99 | 69 / 287 s | | 10 / 60 s | 6 / 19 s once noticed; 85 / 268 s from a coordinator's pause | Met once noticed |
| `lab-200`: stretch p50 / p90; origin copies | 1.17 / 1.48; 1.45 | 1.17 / 1.41; 1.34 | 1.10 / 1.25; 1.15 | **1.13 / 1.34; 1.19** | Missed |
| `long-80`, 48 members: stretch p90 | 1.20 | 1.26 | 1.12 | **1.21** | Missed |
| Packs received: `long-80`; `lab-200` | 1.02 | 1.010; 1.030 | 1.003 | 1.002; **1.008** | Met; missed |
| `fast-minority`, fast class's p50 at 100 and 280 ms | 1.5-1.6; 2.0-2.1 | 1.37; 2.02 | 1.25; 1.5 | **1.34; 1.76** | Missed |
| `late-fast-joiners`, late fast members; unfinished | 2.86; 1 of 43 | 2.99; none | 1.8; none | 1.77; none of 15 | Met |
| `lab-200` under bursts of load | p90 3.3 | | 1.2 times the quiet p90 | **Twice or more**, [in smaller swarms](pacer-under-bursts.md). Not run at full size | Missed |
| `festival`, simulated, one run: median wait; stretch p90 | 15 min; 1.16-1.18 | | 5 min; 1.12 | 111 s; 1.10 | Met |

## Against 0.5.0, run by run

These runs of e872bdfe are the record of a failure: it was slower than 0.5.0. [The later runs](#after-the-withdrawal) replace them.

32 cores (AMD EPYC), 0.5.0 first, without a warm-up, each build with its own lab. The last three scenarios start after 100 s, beside the slowest class of `lab-200`.

```sh
run() { cores=$1; shift; taskset -c $cores pollen-lab run "$@" --json --seed $seed; }
run 0-11 scenarios/long-80.toml --set members=48 --set pack.size=400MB --set network.portable=true --set deadline=210s --set crashes.per_member=0 &
run 12-31 scenarios/lab-200.toml &
sleep 100
run 12-18 scenarios/fast-minority.toml --set network.round_trip=100ms &
run 19-25 scenarios/fast-minority.toml --set network.round_trip=280ms &
run 26-31 scenarios/late-fast-joiners.toml --records records
```

Every feasible member completed, without a violation. Cells have seeds 941, 942 and 943.

| | 0.5.0 | e872bdfe |
|---|---|---|
| Steal time, s | 402, 5, 3 | 30, 6, 14 |
| `long-80`: stretch p50 | 1.151, 1.110, 1.110 | 1.112, 1.111, 1.116 |
| p90 | 1.309, 1.234, 1.226 | 1.401, 1.412, 1.436 |
| p99 | 1.443, 1.302, 1.312 | 1.559, 1.475, 1.530 |
| p50 at 100 Mbit/s | 1.337, 1.236, 1.226 | 1.403, 1.436, 1.454 |
| Origin copies | 1.073, 1.082, 1.094 | 1.277, 1.195, 1.169 |
| Packs received | 1.010, 1.009, 1.010 | 1.002, 1.002, 1.002 |
| Whole files at half, % | 69, 68, 68 | 58, 55, 55 |
| CPU s/GB | 22.5, 18.6, 18.7 | 19.3, 19.5, 20.1 |
| Peak CPU, % | 94, 91, 91 | 91, 92, 92 |
| `lab-200`: stretch p50 | 1.291, 1.166, 1.155 | 1.215, 1.200, 1.185 |
| p90 | 1.800, 1.397, 1.373 | 1.832, 1.559, 1.589 |
| p99 | 2.922, 2.284, 2.419 | 3.278, 2.485, 2.125 |
| p50 of the slowest class | 1.139, 1.130, 1.129 | 1.115, 1.118, 1.106 |
| Origin copies | 1.313, 1.383, 1.415 | 1.361, 1.403, 1.293 |
| Packs received | 1.031, 1.032, 1.023 | 1.014, 1.013, 1.008 |
| Whole files at half, % | 74, 73, 75 | 60, 48, 59 |
| CPU s/GB | 37.4, 27.8, 27.8 | 36.7, 37.3, 36.5 |
| Peak CPU, % | 95, 87, 87 | 88, 94, 94 |
| `fast-minority`, 100 ms: the fast class's p50 | 1.404, 1.518, 1.342 | 1.384, 1.386, 1.450 |
| Its p90 | 1.445, 1.710, 1.490 | 1.490, 1.556, 1.555 |
| 280 ms: p50 | 2.016, 2.022, 1.929 | 1.884, 1.820, 1.793 |
| Its p90 | 2.578, 2.516, 2.612 | 2.422, 2.385, 2.182 |
| Whole files at half at 280 ms, % | 47, 46, 23 | 20, 15, 12 |
| `late-fast-joiners`: median of the 4, 5 and 6 fast members that arrive after 10 s, from their traces | 2.74, 2.03, 3.31 | 1.79, 1.81, 1.76 |
| The worst of them | 3.45, 3.77, 3.90 | 1.87, 1.97, 2.84 |
| Origin copies | 4.32, 4.25, 2.80 | 5.71, 5.15, 4.54 |

## Where the loss comes from

The median stretch of the seven fastest members of that `long-80`, side by side on 16 cores each (peak 85-90%), from the traces of runs that were stopped after 52 s:
1.26, 1.23 and 1.26 with ebc528a7, and 1.21, 1.16 and 1.20 with its successor f16f0c68. So the changes for fast members gain.
The next commit, 5e4e72b0, lets the pacer throttle later on busy cores. Side by side on 12 cores each (peak 95%), with seed 942 only, f16f0c68 had 1.23 and 5e4e72b0 **1.52**.

5b6f3d11 therefore withdraws that rule. Two more pairs, side by side on 12 cores each of a 32-core machine and stopped after 52 s, gave these medians for the fastest members:
with seed 941, 1.21 with 5b6f3d11 against 1.38 with e872bdfe; with seed 942, 1.19 with 5b6f3d11 against 1.19 with 0.5.0.

A smaller trial had not confirmed it: with 32 members, in turn on eight cores of a busy machine, e872bdfe had 1.40 with the rule
and 1.42 without with seed 941, and 1.49 and 1.38 with seed 942. At that size every build, 0.5.0 too, has about 1.35 to 1.4, so the trial could not show the loss.

## After the withdrawal

20edc264 against 0.5.0 (c28f8648), with the commands, cores and seeds above, but without `late-fast-joiners`. Besides the withdrawal it has f55c0d1d, which begins the handover earlier, so these runs do not isolate either change. The loss was traced with seeds 941 and 942, which are therefore no longer new.
Every member completed, without a violation. Steal time was 27, 29 and 4 s with 0.5.0, and 3, 10 and 9 s with 20edc264.

| | `long-80`: 0.5.0 | 20edc264 | `lab-200`: 0.5.0 | 20edc264 |
|---|---|---|---|---|
| Stretch p50 | 1.122, 1.113, 1.109 | 1.101, 1.103, 1.101 | 1.182, 1.171, 1.142 | 1.122, 1.130, 1.129 |
| p90 | 1.269, 1.263, 1.217 | 1.199, 1.237, 1.208 | 1.529, 1.411, 1.325 | 1.279, 1.339, 1.337 |
| p99 | 1.331, 1.346, 1.290 | 1.292, 1.339, 1.284 | 2.568, 2.552, 1.972 | 1.841, 1.976, 1.880 |
| Origin copies | 1.092, 1.071, 1.069 | 1.061, 1.067, 1.060 | 1.316, 1.459, 1.343 | 1.184, 1.193, 1.197 |
| Packs received | 1.010, 1.009, 1.010 | 1.002, 1.002, 1.002 | 1.030, 1.032, 1.023 | 1.008, 1.008, 1.005 |
| Whole files at half, % | 69, 68, 68 | 69, 69, 69 | 79, 73, 78 | 76, 75, 74 |
| CPU s/GB | 20.8, 19.6, 18.6 | 18.8, 19.5, 18.8 | 31.1, 29.4, 27.3 | 29.2, 29.9, 29.8 |
| PSS p50, MB | 16.8, 16.5, 17.6 | 16.3, 16.6, 17.6 | 10.2, 10.1, 10.1 | 10.2, 10.3, 10.3 |
| Peak CPU, % | 95, 93, 91 | 92, 92, 92 | 95, 89, 89 | 92, 93, 93 |
| Fastest class: p50 | 1.275, 1.272, 1.234 | 1.219, 1.257, 1.212 | 2.511, 2.482, 1.888 | 1.738, 1.854, 1.796 |
| Its p90 | 1.331, 1.346, 1.290 | 1.292, 1.339, 1.284 | 2.625, 2.640, 1.981 | 1.893, 2.010, 1.913 |
| Slowest class: p50 | 1.109, 1.104, 1.104 | 1.093, 1.097, 1.098 | 1.134, 1.131, 1.124 | 1.098, 1.100, 1.102 |
| Its p90 | 1.126, 1.113, 1.119 | 1.101, 1.105, 1.109 | 1.145, 1.148, 1.136 | 1.103, 1.113, 1.109 |

| | `fast-minority`, 100 ms: 0.5.0 | 20edc264 | 280 ms: 0.5.0 | 20edc264 |
|---|---|---|---|---|
| Stretch p50 | 1.168, 1.170, 1.169 | 1.151, 1.152, 1.149 | 1.229, 1.222, 1.258 | 1.254, 1.264, 1.231 |
| p90 | 1.460, 1.372, 1.368 | 1.290, 1.382, 1.344 | 1.887, 2.164, 2.025 | 1.720, 1.762, 1.805 |
| p99 | 1.649, 1.612, 1.475 | 1.367, 1.443, 1.573 | 2.222, 2.247, 2.534 | 2.052, 2.063, 1.970 |
| Origin copies | 1.183, 1.342, 1.156 | 1.127, 1.274, 1.138 | 1.195, 1.165, 1.147 | 1.194, 1.215, 1.122 |
| Packs received | 1.018, 1.015, 1.015 | 1.005, 1.005, 1.007 | 1.018, 1.016, 1.015 | 1.007, 1.006, 1.008 |
| Whole files at half, % | 49, 42, 24 | 30, 54, 24 | 50, 54, 22 | 38, 23, 21 |
| CPU s/GB | 35.7, 36.7, 35.0 | 34.9, 36.7, 36.1 | 36.9, 38.4, 35.9 | 38.0, 40.6, 40.0 |
| PSS p50, MB | 8.9, 8.9, 8.8 | 9.0, 9.0, 9.0 | 9.1, 9.1, 9.0 | 10.2, 10.2, 10.3 |
| Peak CPU, % | 74, 75, 76 | 76, 79, 76 | 61, 60, 57 | 72, 73, 72 |
| Fastest class: p50 | 1.460, 1.372, 1.368 | 1.290, 1.382, 1.344 | 1.887, 2.164, 2.025 | 1.720, 1.762, 1.805 |
| Its p90 | 1.649, 1.612, 1.475 | 1.367, 1.443, 1.573 | 2.222, 2.247, 2.534 | 2.052, 2.063, 1.970 |
| Slowest class: p50 | 1.152, 1.150, 1.148 | 1.139, 1.136, 1.135 | 1.201, 1.188, 1.192 | 1.186, 1.186, 1.185 |
| Its p90 | 1.181, 1.175, 1.173 | 1.161, 1.159, 1.159 | 1.226, 1.219, 1.236 | 1.223, 1.251, 1.215 |

The loss is gone. With seed 943, which had little steal time in both builds, the stretch p90 is level: 1.208 against 1.217 in `long-80`, and 1.337 against 1.325 in `lab-200`.
Still worse than 0.5.0 in the median are the whole files at half, except in `long-80`, and at 280 ms the stretch p50 (2%), origin copies (2%), CPU time (8%) and memory (12%). Of these, only the memory's ranges do not overlap. `lab-200` and the 100 ms runs take about 1% more CPU time and memory. The causes were not examined.

## One run each

e872bdfe and seed 941, on a machine whose other cores ran tests. None had a violation, and 0.5.0 did not run beside them.

| Real | Cores; peak | Result |
|---|---|---|
| `origin-lost` | 4, shared at first; 95% | 100% complete; stretch p50 / p90 1.28 / 2.34; 1.09 origin copies |
| `entry-flash-300 --set pack.size=40MB` | 4; **100%** | 297 of 300 complete in 600 s; a first piece from a partner after 85 s in the median, and 171 s at most; 2.12 copies |
| `live-200-churn` | 8; 77% | 100% on time; 1.98 copies |
| `live-200 --set live.duration=3m` | 8; 46% | 100% on time; 2.14 copies |

Simulated, with rows of [the earlier table](where-the-time-goes.md#the-table), whose scale was 3. The households' packs have 48.1 and 48.6 GB, for the padding.

| | `festival --scale 12` | `households --scale 16` | `households-uneven --scale 16` |
|---|---|---|---|
| Complete | 97.0% | 86.7% | 93.4% |
| Stretch p50 / p90 / p99 | 1.090 / 1.101 / 1.281 | 1.092 / 1.103 / 1.133 | 1.164 / 1.207 / 1.661 |
| Wait for a first piece, s: p50 / p90 / p99 | 111 / 214 / 386 | 105 / 118 / 149 | 181 / 208 / 254 |
| Registered, hours: half / 90% / last | 0.10 / 0.16 / 0.28 | 1.0 / 13.2 / 32.0 | |
| First piece, and first swap | 0.12 / 0.18 / 0.37 | 1.0 / 13.2 / 32.0 | |
| Half | 3.3 / 11.5 / never | 8.5 / 31.2 / never | |
| Last piece | 6.4 / 22.8 / never | 13.2 / never / never | |
| Limit | 5.9 / 20.9 / never | 12.4 / never / never | |
| Online time until the 90%: sending | 98.4% | 98.3% | |
| Waiting for a first piece; a partner or swap; blocks | 0.3%; 0.2%; 1.0% | 0.2%; 0.1%; 1.4% | |
| Why the last 10% were last | All have slower links | 45% a slower link, 34% hours offline, 20% a late start | |
| At `--scale 32`: complete; stretch p90 | 97.0%; 1.104 | 86.5%; 1.110 | 92.8%; 1.234 |

## Measured with the changes

Each change's author timed it, on builds without the later changes. 8e918c83 is 0.5.0 with bug fixes.

| Run | Kind | 8e918c83 | 4837e09a |
|---|---|---|---|
| `lab-200`, seeds 1-3: stretch p50 | Real | 1.139, 1.165, 1.167 | 1.125, 1.117, 1.114 |
| Its p90 | Real | 1.31, 1.36, 1.40 | 1.40, 1.28, 1.23 |
| Its [origin copies](extra-copies.md#results) | Real | 1.35, 1.38, 1.45 | 1.34, 1.30, 1.22 |
| `late-fast-joiners`, seeds 1, 6 and 7: the [late members'](late-members.md) median stretch | Real | 2.71, 4.10, 3.19 | 1.77, 1.78, 1.83 |
| `festival --scale 16`, seeds 4 and 5: the [median wait](entry-swaps.md#the-festival-itself) for a first piece; stretch p90 | Simulated | 796 s; 1.151 | 111 s; 1.103 |
