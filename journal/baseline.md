# Baseline

The baseline is commit `b277176`, the first at which `pollen-lab run scenarios/lab-200.toml` delivered the pack to every
member. Later versions are measured against it.

One run, seed 1, real processes, data on tmpfs, on a 32-core machine that other jobs kept at 99% CPU during the first
minute:

| Link | Complete | Stretch p50 | Stretch p90 |
|---|---|---|---|
| All | 100% | 1.34 | 2.97 |
| 5 Mbit/s | 100% | 1.11 | 1.12 |
| 10 Mbit/s | 100% | 1.15 | 1.19 |
| 20 Mbit/s | 100% | 1.36 | 1.46 |
| 50 Mbit/s | 100% | 2.66 | 3.00 |
| 200 Mbit/s | 100% | 8.06 | 9.03 |

The origin sent 1.08 copies and the coordinator 0.023. The worst pair balance was 2, with no violation. A peer used 33 CPU
s per GB and 13.8 MB of anonymous memory (p99 25.7).

The fast classes' figures are mostly the busy machine: [first-release-results.md](first-release-results.md) has the same commit on a quiet one. That misled
the first analysis, which blamed partner choice for links that were 60% full. On a quiet machine they were already at the
limit that headers allow.

## A comparison on a contended host

The first alternating comparison with d6e0a12 ran while the host withheld 46 to 1,341 CPU s from each run. Only memory
differs by more than the spread, so it was repeated once.

| | Baseline `b277176` | `d6e0a12` | Target |
|---|---|---|---|
| Stretch p50 | 2.79, 1.17, 1.27 | **2.05, 1.17, 1.28** | 1.12 |
| Stretch p90 | 7.13, 1.56, 2.09 | **5.81, 1.73, 1.94** | 1.25 |
| Origin copies | 1.18, 1.35, 1.62 | 1.21, **1.28**, 1.22 | 1.25 |
| Peer CPU s/GB | 117, 43, 66 | 91, 39, 49 | |
| Peer anonymous memory p50, MB | 14.9, 13.9, 14.8 | 9.0, 9.3, 9.9 | |

In the repeat, the host withheld 19-35 CPU s from the baseline's runs and 7-10 from the others:

| | Baseline `b277176` | `d6e0a12` | Target |
|---|---|---|---|
| Stretch p50 | 1.166, 1.175, 1.160 | **1.132, 1.135, 1.131** | 1.12 |
| Stretch p90 | 1.537, 1.393, 1.399 | **1.287, 1.308, 1.262** | 1.25 |
| Stretch p99 | 2.83, 2.89, 2.89 | 2.24, 2.20, 2.25 | |
| Origin copies | 1.49, 1.58, 1.50 | **1.31, 1.31, 1.31** | 1.25 |
| Peer CPU s/GB | 42.8, 41.3, 43.8 | 26.7, 26.1, 27.1 | |
| Peer anonymous memory p50, MB | 14.2, 14.4, 14.2 | 9.2, 9.5, 9.2 | |

An earlier commit, 22e4ed1, had measured a p50 of 1.115-1.118, a p90 of 1.26-1.27, 1.22-1.24 copies and 8.5 MB on another
machine of the same kind. The repeat is worse in all four. In a direct comparison of the first 32 s, 5e57b52 was no worse
than 3e64928 in stretch or copies, and c15462e gave 1.24 copies on a third machine. Whether the machine or a later change
explains the difference is not known.

## After the punch fixes

The host was contended again, most in the third pair. [first-release-results.md](first-release-results.md) has the set after one further fix.

| | Baseline `b277176` | `f448d21` | Target |
|---|---|---|---|
| CPU seconds that the host withheld | 8, 35, 658 | 3, 88, 132 | |
| Stretch p50 | 1.163, 1.116, 2.14 | **1.131, 1.130, 1.43** | 1.12 |
| Stretch p90 | 1.496, 1.380, 5.47 | **1.266**, 1.237, **3.03** | 1.25 |
| Stretch p99 | 2.78, 2.83, 16.5 | 2.28, 2.13, 7.34 | |
| Origin copies | 1.98, 1.22, 1.17 | **1.33**, 1.24, 1.24 | 1.25 |
| Peer CPU s/GB | 40.8, 41.7, 103.7 | 25.1, 27.8, 66.0 | |
| Peer anonymous memory p50, MB | 13.8, 14.1, 15.4 | 9.4, 9.3, 9.3 | |

## After the restructuring

Between b638abb and dc44b80, the engine became the only owner of the trading state and [seven rules were removed](ablation.md).
The two builds ran alternately, with real processes and the commands in [results.md](../docs/results.md). Cells list seeds
7401 to 7403. The host withheld 7, 28 and 5 CPU s from the old build's runs, and 12, 10 and 4 from the new one's.

The pack scenarios shared 24 cores and started 25 s apart, because each needs over 20 cores at its peak and would saturate
8 of its own. The stream lasted 3 minutes instead of 10. In all 24 runs, every honest member completed or played every chunk
on time, with no violation.

| Scenario | Figure | b638abb | dc44b80 |
|---|---|---|---|
| `lab-200` | Stretch p50 | 1.131, 1.132, 1.127 | 1.125, 1.122, 1.125 |
| | Stretch p90 | 1.250, 1.270, 1.263 | 1.259, 1.223, 1.232 |
| | Stretch p99 | 2.23, 2.09, 2.21 | **2.30, 2.13, 2.25** |
| | Origin copies | 1.29, 1.30, 1.30 | 1.21, 1.26, 1.27 |
| | Peer CPU s/GB | 27.0, 24.7, 23.6 | 25.7, 25.8, 24.5 |
| `chaos-200` | Stretch p50 | 1.147, 1.148, 1.153 | 1.142, 1.142, 1.143 |
| | Stretch p50 at 50 Mbit/s | 1.19, 1.19, 1.20 | **1.22, 1.22, 1.21** |
| | Stretch p90 | 1.330, 1.338, 1.358 | 1.330, 1.370, 1.359 |
| | Stretch p99 | 2.48, 2.48, 2.24 | 2.29, 2.30, 2.40 |
| | Origin copies | 1.28, 1.26, 1.27 | 1.29, 1.22, 1.27 |
| | Peer CPU s/GB | 25.3, 25.2, 24.9 | 25.0, 24.8, 25.3 |
| `misbehaving-200` | Stretch p50 | 1.147, 1.141, 1.139 | 1.150, 1.137, 1.148 |
| | Stretch p90 | 1.328, 1.268, 1.301 | 1.257, 1.269, 1.257 |
| | Stretch p99 | 2.66, 3.13, 4.06 | **3.30, 3.24, 4.40** |
| | Completion p99, s of 259 | 175, 182, 179 | 178, 180, 179 |
| | Origin copies | 3.37, 3.35, 3.45 | **3.54, 3.44, 3.63** |
| | Coordinator copies | 0.089, 0.091, 0.096 | **0.094, 0.092, 0.097** |
| | Peer CPU s/GB | 26.6, 26.6, 25.1 | 25.9, 26.3, 25.8 |
| `live-200` | Startup p90, s | 8.76, 8.65, 8.65 | 8.71, 8.84, 8.68 |
| | Origin copies | 2.34, 2.34, 2.34 | 2.33, 2.33, 2.33 |
| | Peer CPU s/GB | 41.6, 41.1, 38.8 | **41.9, 41.4, 41.0** |

Bold figures are worse in all three pairs. Chance alone does that to one figure in eight, and no cause was traced. Median
anonymous memory differed by at most 0.3 MB.

The missed deadlines among misbehaving members in [ablation.md](ablation.md#the-removals-together) did not recur. This
scenario leaves the slowest members about 80 s to spare, and that one often under 5 s, so a delay of a few seconds would
miss no deadline here. Completion p99 shows none either.

## After the smaller partner target

`lab-200` with real processes, seeds 301 to 303. The builds started alternately, 60 s apart, so they shared 32 cores with each other
and with some light work. Each ran in its own lab, and the older lab throttles TCP. Every member completed, with no violation.

| Figure | e5322c3 | 21cb8be |
|---|---|---|
| Stretch p50 | 1.097, 1.107, 1.101 | **1.112, 1.110, 1.112** |
| Stretch p90 | 1.240, 1.247, 1.249 | 1.344, 1.177, 1.181 |
| Stretch p99 | 1.90, 1.86, 2.35 | 3.06, 1.68, 2.05 |
| Origin copies | 1.14, 1.14, 1.17 | **1.27, 1.16, 1.20** |
| Peer CPU s/GB | 33.1, 32.3, 32.3 | 30.6, 30.8, 29.9 |

Bold figures are worse in all three pairs. The tail of seed 301 was not traced.

## The cost of the bug fixes

`lab-200`, seed 701, real processes on a quiet 32-core virtual machine: 9608cf5 alternated three times with 9541374. Every member completed, without a violation.

| Run | Stretch p50 | p90 | Origin copies | CPU s/GB | Wait for the host's CPU, s |
|---|---|---|---|---|---|
| 9608cf5 | 1.101, 1.106, 1.114 | 1.252, 1.218, 1.289 | 1.23, 1.19, 1.15 | 29.5, 27.8, 30.6 | 2, 3, 16 |
| 9541374 | 1.110, 1.106, **1.156** | 1.264, 1.225, **1.589** | 1.18, 1.16, 1.18 | 28.6, 28.3, **37.5** | 6, 3, 68 |

Each median of 9541374 is within the range of 9608cf5. Its third run probably suffered from the host, which was not proved.

`live-200`, shortened to 2 minutes, in the same way against e9a6f30. In every run all segments were on time, the median delay was 8.6 s, and there was no violation.

| Run | Origin copies | Coordinator copies | CPU s/GB | Wait for the host's CPU, s |
|---|---|---|---|---|
| 9608cf5 | 2.40, 2.38, 2.39 | 0.033, 0.033, 0.033 | 57.7, 55.1, 54.8 | 3, 6, 5 |
| e9a6f30 | 2.38, 2.38, 2.39 | **0.035, 0.035, 0.035** | 56.3, 57.3, **63.0** | 4, 12, 99 |

`lab-200` ran once more in the same way, against f396e1d9. Only these figures were kept. No run had a violation.

| Run | Duration, s | CPU time of the machine, s | Wait for the host's CPU, s |
|---|---|---|---|
| 9608cf5 | 173, 177, 174 | 820, 767, 790 | 7, 20, 5 |
| f396e1d9 | 173, 176, 172 | 741, **818**, 764 | 12, 32, 4 |
