# Four audiences that no change was tuned on

The question was which traffic Pollen handles worst. `bufferbloat`, `satellite`, `trickle` and `slow-disks` were written after the work on speed, each to strain another mechanism:
the pacer, the credit window, the supply of partners, and the commits.

Real processes, 40 members on 8 of 32 cores (AMD EPYC) for each scenario, all four at once. 0.5.0 alternated with 176ac796, which libtorrent 2.0 followed with its default flags. Each cell has the seeds 971 to 973.
The cores' peak load was 25 to 86%.

| Scenario | Program | Complete | Stretch p50 | Stretch p90 | Origin copies |
|---|---|---|---|---|---|
| `bufferbloat` | 0.5.0 | All | 1.17, 1.16, 1.16 | 1.27, 1.23, 1.21 | 1.24, 1.24, 1.37 |
| | 176ac796 | All | 1.13, 1.13, 1.13 | **1.18, 1.19, 1.18** | 1.36, 1.32, 1.46 |
| | libtorrent | All | 1.03, 1.09, 1.06 | 1.60, 1.56, 1.74 | 5.9, 6.3, 6.0 |
| `satellite` | 0.5.0 | All | 1.17, 1.19, 1.17 | 2.29, 2.16, 2.18 | 1.56, 1.94, 1.70 |
| | 176ac796 | All | 1.16, 1.14, 1.15 | 1.88, 1.85, 1.94 | 1.56, 1.67, 1.30 |
| | libtorrent | All | 1.23, 1.26, 1.23 | **1.83, 1.76, 1.82** | 6.0, 6.3, 6.4 |
| `trickle` | 0.5.0 | All | 1.45, 1.38, 1.37 | 1.85, 1.80, 1.93 | 3.6, 3.2, 3.9 |
| | 176ac796 | All | 1.21, 1.22, 1.21 | **1.43, 1.49, 1.43** | 3.7, 3.3, 4.2 |
| | libtorrent | All | 1.10, 1.02, 1.03 | 1.66, 1.69, 1.63 | 8.6, 9.0, 8.8 |
| `slow-disks` | 0.5.0 | 78, 68, 75% | 6.6, 6.2, 6.3 | Unfinished | 13.1, 14.8, 14.6 |
| | 176ac796 | **38, 43, 78%** | Unfinished twice, 6.1 | Unfinished | 13.8, 13.9, 12.1 |
| | libtorrent | All | 0.79, 0.60, 0.68 | 1.89, 1.83, 1.88 | 6.0, 5.2, 5.5 |

libtorrent follows no trade rule and syncs nothing, and its origin sends two to five times as much wherever Pollen works.

- **`slow-disks` was a failure**, and the work on speed had made it worse. It had [two causes](bugs/slow-syncs-take-twelve-copies.md).
- **In `satellite` the distant members set p90**: their median is 1.73 to 1.79, and that of the near ones 1.13. A pair has two pieces in flight, and a new one only a block and an eighth of what it has received, so a round trip of 600 ms limits a job of 32 s. That is the promise, and was left.

## After the fix

176ac796 alternated with ffd790de, with the seeds 981 to 983. The latter also has every other fix in between.

| Scenario | Build | Complete | Stretch p50 | Stretch p90 | Origin copies |
|---|---|---|---|---|---|
| `slow-disks` | Before | 38, 40, 33% | Unfinished | Unfinished | 13.6, 13.6, 13.7 |
| | After | **All** | 2.07, 1.94, 2.06 | **7.4, 7.4, 7.4** | **9.1, 7.9, 10.1** |
| `bufferbloat` | Before | All | 1.12, 1.12, 1.12 | 1.15, 1.14, 1.15 | 1.42, 1.36, 1.58 |
| | After | All | 1.13, 1.13, 1.13 | 1.15, 1.15, 1.15 | 1.22, 1.32, 1.35 |
| `satellite` | Before | All | 1.14, 1.15, 1.14 | 1.73, 1.70, 1.79 | 1.53, 1.56, 1.53 |
| | After | All | 1.14, 1.15, 1.16 | 1.65, 1.70, 1.74 | 1.51, 1.43, 1.61 |
| `trickle` | Before | All | 1.22, 1.20, 1.25 | 1.36, 1.34, 1.55 | 3.2, 2.7, 3.5 |
| | After | All | 1.21, 1.18, 1.23 | 1.36, 1.38, 1.54 | 2.7, 2.9, 4.1 |

Everybody finishes, but `slow-disks` is still far behind libtorrent, and the run with 8 members had suggested 1.25 copies. Members sync for 63 to 65% of their time, and start for 5%.
A fast member's whole bound is under 2 s, or about twelve syncs in a row, and a piece is offered only once it is on disk. Why the origin still sends nine copies was not traced.
