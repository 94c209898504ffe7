# The stream and a lost origin, against 0.5.0

The question: did the fixes of pairs, viewers and outages cost anything in the scenarios that they touch? Real processes on an otherwise idle machine of 32 cores, seed 5701, three runs of each build in turn. No run had a violation.
`live-200` and `origin-lost` ran at the same time, on 12 and 8 cores, with fc1f3d27. `live-200-churn` ran alone, with 54c4ac29. The streams were shortened to 2 minutes and 90 s.

| Scenario | Figure | 0.5.0 | After the fixes |
|---|---|---|---|
| `live-200` | On time | 100% | 100% |
| | Origin copies | 2.06-2.07 | 2.06-2.07 |
| | Start, p90 | 9.11-9.25 s | 9.24-9.28 s |
| | CPU s/GB | 57-64 | 53-58 |
| `live-200-churn` | On time | 100% | 100% |
| | Origin copies | 1.91-1.92 | 1.91 |
| | Start, p90 | 9.02-9.08 s | 9.18-9.26 s |
| | CPU s/GB | 72-79 | 71-75 |
| `origin-lost` | Complete | 99%, 100%, 100% | 100%, 100%, 99% |
| | Stretch p50; p90 | 1.18-1.20; 1.26-1.30 | 1.13-1.14; 1.16-1.26 |
| | Origin copies | 1.11-1.12 | 1.11 |

The one figure that is worse is the start under churn, by about 0.2 s. Its cause was not traced. The builds also differ by all other fixes and by the work on speed, so no gain here belongs to one change.
The streams have no pack, so they do not exercise [spare pairs](bugs/stream-occupies-every-pair.md).
