# What the testers of the fixes after 0.5.0 found

Each tester was a model that wrote none of the code, and showed each find on unchanged programs as real processes, with a control. The first three began with 0.5.0 while the fixes were written;
the others read the fixes. Each worked for 15 to 45 minutes on three or four cores of an overloaded machine. The severities are the testers' own.

| Part | Code | Loss | Wrong | Security | Hang | Promise | Minor |
|---|---|---|---|---|---|---|---|
| A record of requests under about 890 faults, against the promises | 0.5.0 | 0 | 4 | 1 | 0 | 3 | 2 |
| The operator's tools | 0.5.0 | 1 | 2 | 4 | 4 | 4 | 0 |
| Clients and connectors | 0.5.0 | 0 | 4 | 1 | 3 | 4 | 3 |
| The ledger and a member's files | The fixes | 1 | 3 | 0 | 1 | 2 | 1 |
| The log, buckets, joins and upgrades | The fixes | 0 | 1 | 1 | 0 | 1 | 6 |
| The verdict, the budget and assist | The fixes | 0 | 3 | 0 | 0 | 3 | 6 |
| Updates, playback and the stream | The fixes | 0 | 4 | 0 | 3 | 2 | 3 |

Two new mechanisms caused most of the regressions: the [probation](probation.md) of a build, and [one owner of assist](assist-owner.md). Fixes that removed a guess, such as those for a failed read, mostly had further sites instead.

## After the work on speed

The first three tested 42ec92a2 for an hour, and the others read the fixes since then for 35 minutes. Each had three to eight cores.

| Part | Code | Loss | Wrong | Security | Hang | Promise | Minor |
|---|---|---|---|---|---|---|---|
| A record of 42 runs with about 3,970 faults, 8,100 shop requests and 4,300 playback requests | 42ec92a2 | 0 | 4 | 0 | 0 | 0 | 2 |
| The servers and the operator's tools at their limits | 42ec92a2 | 0 | 1 | 0 | 2 | 2 | 2 |
| The member, its drives and updates | 42ec92a2 | 0 | 1 | 0 | 1 | 2 | 2 |
| The member's pages, the stream and local addresses | The fixes | 0 | 2 | 0 | 0 | 2 | 3 |
| The verdict, the budget and assist | The fixes | 0 | 2 | 0 | 0 | 2 | 1 |
| The operator's tools and upgrades | The fixes | 0 | 5 | 0 | 0 | 2 | 2 |

The record found no breach of the pair bound, the budget, "complete" or the shop's linearizability. All seven finds in the member's fixes, and most of the others in fixes, were regressions or gaps of a new mechanism.

The finds have their pages in [bugs/](bugs).
