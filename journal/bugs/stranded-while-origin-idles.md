# Members stay stranded while the origin's budget idles

- **Found by** the scenario `cgnat-200`, which completed 74-79%, and by a model that put a cluster under load and wrote none of the code.
- **Symptom.** Members behind symmetric NAT, or members that had all lost their ledgers, could not trade with each other. They shared 1/32 of
  the budget, or 1/n among n, and missed the deadline.
- **Cause.** A free rider makes the same claim, and the origin had nothing by which to tell them apart.
- **State.** Fixed by [matched rescue](../matched-rescue.md). `TestStrandedMembersMeetTheDeadline` and history NAT 8400036 failed before.

## The attempt: earned rescue

Partners already report deliveries. Coordinators summed, stored and signed them, and in the second half of a release an origin gave a starved
member up to eight pieces for each that it had delivered, from idle budget. The code is in the commit "Rescue stranded members that have given to their partners".

| Workload | Complete before | After | Origin copies before, after |
|---|---|---|---|
| `cgnat-200`, simulated, seed 1 (seeds 1-3 after) | 79.0% | 94.5-97.5% | 5.5, 21-27 |
| The same with a quarter of cheaters, seed 1 | 77.3% | 95.3% | 5.9, 26 |
| The same with a tenth of free riders, seed 1 | 75.6% | 93.9% | 5.8, 22 |
| `cgnat-200`, real processes, one run, while the start was limited to the last third | 74-77% | 100% | 5.4, 33 |
| `households`, simulated with `--scale 64` | 86.56% | 86.56% | 1.52, 1.52 |
| A cluster of about 25 in which most members lose a disk, two seeds, on an overloaded machine | 11 of 22, 16 of 25 | 17 of 22, 21 of 25 | |

**Cost.** Those copies, and the reports also where assist is off. A lone free rider got none of it: in the two simulated mixes it had 6.8% of the
pack before and 6.8% and 7.1% after, and in `homes-100-misbehaving` 28% and 26%. Cheaters that give for a while did gain: in the second row
four of five late defectors and one of five stallers finished.

| Tried | Result |
|---|---|
| Four pieces for each delivered | 91.5-96% in `cgnat-200`, and 90.6% with free riders |
| No account of the members that it lets leave | Free riders inherited their turns, and rose from 6.8% to 8.5% |
| A fixed start, at the last third | In `homes-100-misbehaving`, members that defected halfway finished before the honest ones |
| Sums in memory only, and no start before the last third | The cluster, whose coordinators restart, completed 9 of 22 |
| A proof of possession at the origin | Not built. A member that has lost its disk has nothing to show |

The simulator gave its origin no time of publication, so it released all of assist at once. It now passes the same times as the product.

## Why it was withdrawn

A model that tested the change and wrote none of it found two faults on the real programs.

- Reports are not verified. One false report gave eight free riders the whole pack instead of 15-17%, and with a total it stopped the servers
  before an honest member had its second pack. That is worse than the bug.
- A member that failed over to another coordinator lost its sum.

Limits for each reporter, or matching reports from both sides, only set the size of the group that must lie: its reports can equal those of honest
members that trade among themselves. A next attempt needs evidence that costs upload, such as a proof of holding pieces that no origin gave the
member, and a limit that the operator sets. That would cover `cgnat-200`, but not members that have lost their disks.

## Pairs that cannot trade again

- Two members that have both lost their ledgers may each be 2 pieces ahead, so neither may send first.
- A viewer whose pairs are all exhausted has the same limit, and the budget cannot carry a stream for each such viewer
  (`TestKnownIssueViewersThatHaveAllLostTheirLedgersCannotPlay`).
- So do [viewers that share too few partners](viewers-share-too-few-partners.md).
