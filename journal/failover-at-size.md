# Failover among 120,000 real members

In [the last full run](where-the-time-goes.md#the-second-full-run) a member that had lost its coordinator took 69 s in the median, and 287 s at p99, to register with another. The target is 10 and 60 s.
One machine carries at most 7,700 real members, and emulated ones, which have no full uplink, are back within 5 s.

## Questions for many machines

1. Why does failover take 69 s, and why do links between surviving coordinators end? 40,000 real members with twelve coordinators and a third of the budget load each byte of it alike.
2. After the changes, do 120,000 that all trade at once meet the targets through the same faults, on machines of which none is saturated?

## 40,000 members, before any change

`simultaneous` with `--set members=40000 --set origin.budget=6.67MB/s`: real processes of 483cfcfc on 36 machines of eight cores, one run. The servers also logged their limiter each second, and every tenth member its dials.

| | Half / 90% / last, s |
|---|---|
| Registered | 175 / 315 / 354 |
| First piece | 180 / 319 / 360 |
| Half | 412 / 553 / 667 |
| Complete: all 40,000, at a stretch p50 / p90 of 1.136 / 1.178 | 637 / 793 / 963 |
| Limit | 580 / 730 / 849 |

Until the 90%, members were sending for 97.6% of their time, and waited 2.0% for an open swap's blocks, 0.4% for a partner and 0.05% for a server. Of the last 10%, 92% had arrived late and 8% had a slower link.
Failover took 7.9 / 35.9 s (p50 / p99), and no link between survivors ended. **So the guess that a third of the members would show the 69 s was wrong.** The run did show where a failover's time goes:

| In the logs of 4,000 members | Count | Cause |
|---|---|---|
| A TLS handshake with a running coordinator timed out | 466, for 1,363 failovers | No server was behind: they used 80% of what they had borrowed, and reset no socket. The member's own queue holds up to 2.7 s, and the TCP connection and the handshake shared 4 s. One member lost 36 s to nine running coordinators |
| A handshake with a paused coordinator timed out | 805, for 658 failovers from one | The member began with the one that had just stopped answering |
| Time from a pause until its members were registered elsewhere | 68 / 273 s | The lab's figure starts when a member notices, which takes a request. A completion was none, so its receipt could be minutes late |

My first suspect was `hasExhaustedReserve`, since the coordinators retransmit about every second answer to these members. It reset nothing.

## The changes

| Option | Chosen |
|---|---|
| Each round trip gets 4 s plus the time of the earlier ones | Yes. It adds no attempt, and a silent coordinator costs a member only one more of its own round trips |
| Overlapping dials, of which the first handshake wins | No. It also saves the 4 s at a silent second choice, but pays for handshakes that lose, and a cancelled attempt would not reveal a path that drops large packets |
| A timeout that doubles after each coordinator | No. Four silent ones would cost 60 s |
| The coordinator that has timed out is dialed last | Yes. One that has reset its connections stays first, because it may have restarted, and a refusal costs one round trip |
| A report with a new period expects an answer | Only once its receipt is 8 s late. After a correction every member has a new period, and a request from each would take a second of the budget |

Question 1 is therefore still open for the full size, and needs a run of 120,000 until two minutes after the fault. It also tells whether question 2 needs further changes.

## 120,000 members until 470 s

The three changes, on 108 machines of eight cores as in the last full run. One run, stopped early, so the times are from the logs of every tenth member, and include the test of its route.

| Former coordinator | Failovers | p50 / p90 / p99, s |
|---|---|---|
| Killed | 1,965 | 17.7 / 33 / 48 |
| Paused | 1,308 | 10.5 / 21 / 34 |
| Still running | 222 | 13.4 / 31 / 52 |

Links between survivors ended again, **from 236 s on, which is 139 s before the fault**. So neither effect needed the fault. Both came from a few machines, each of which had a coordinator beside 1,111 members:

1. The host withheld 39% of the cores of coordinator 8's machine, and 54% in the worst reading, against 3% for the median machine. Its tunnel then had round trips of seconds.
2. A loan lasts 4.8 s from its request and is renewed 1.5 s after its answer, so it lapses above a round trip of 1.65 s. The coordinator fell to its base share of 166 kB/s, where its members needed 300 to 400.
3. Its limiter's slack fell with it, to 25 kB. The unsent bytes of its eleven links filled half of that, and `isStalled` then resets a socket after 1 s without progress. 54 of the 78 logged ends involved this coordinator.
   None was a timeout, so the lead that heartbeats wait behind members no longer applies. Each new link sends all device records again.
4. Two thirds of the dials and requests that timed out at the eight survivors were at this one and at the one with the next most steal time, 18%. Each cost a member 4 to 8 s.
5. The machine of one killed coordinator was 81% busy, and 60% of the first dials to it got no refusal within 4 s, against 13% at the other.

A coordinator on a healthy machine took 200 members a second, had tokens left in most seconds, and borrowed 1.0 to 1.3 MB/s of the 2 that it may.

**Answer to question 1.** In the last full run each member lost 4 s at every coordinator for which its own queue, or that coordinator's machine, was too slow, and a round has twelve. Three of that run's machines were saturated too.
I did not run that build again, so this explanation of its 69 s is an inference from the same faults in this one. The links end because a slow machine's own limiter resets them.

`server_machines` now keeps members off the servers' machines, as in a deployment.
[Links now outlast such a pause](bugs/short-stall-resets-a-server-link.md).

## 120,000 members, after the changes

All work on speed is in this build, so the columns do not separate the changes' gains. The servers had 16 machines of four cores, and also logged their limiters. Each column is one run; [lab.md](../docs/testing/lab.md#where-the-time-goes) defines the rows.

| | `simultaneous`, real, e872bdfe | The same, 1c5db1ac | `festival`, simulated, `--scale 12`, seed 941 |
|---|---|---|---|
| Members × pack | 120,000 × 10 MB | 120,000 × 10 MB | 120,000 × 48 GB |
| Members' machines × cores | 128 × 8 | 108 × 8, with the servers | |
| Complete (target 99.9% in `simultaneous`) | **99.82%** | 98.9% | 97.0%, as the limit |
| Stretch p50 / p90 (target 1.18) | 1.104 / 1.141 | 1.15 / 1.23 | 1.090 / 1.101 |
| Packs received from partners; from the origin | 1.003; 0.004 | | |
| **Half / 90% / last** | seconds | seconds | hours |
| Registered | 175 / 315 / 367 | 176 / 322 / 601 | 0.10 / 0.16 / 0.28 |
| First piece | 179 / 319 / 812 | 180 / 329 / 688 | 0.12 / 0.18 / 0.37 |
| First swap | 182 / 323 / 852 | 184 / 334 / 702 | 0.12 / 0.18 / 0.37 |
| Half | 406 / 547 / never | 414 / 573 / never | 3.3 / 11.5 / never |
| Complete | 623 / 779 / never | 644 / 817 / never | 6.4 / 22.8 / never |
| **Limit** | 581 / 730 / 849 | 581 / 730 / 849 | 5.9 / 20.9 / never |
| **Requests: typical / slowest 1%** | seconds | seconds | not modelled |
| Registration | 0.02 / 5.8 | 0.21 / 9.8 | |
| Failover (target 10 / 60) | 6.1 / 18.7 | 69 / 287 | |
| Swap | 9.0 / 27 | 9.8 / 33 | |
| **Online time until the 90%** | | | |
| Sending | 98.4% | 95.1% | 98.4% |
| Waiting for a coordinator | 0.00% | 0.8% | 0 |
| For a first piece | 0.1% | 0.4% | 0.3% |
| For a partner or a possible swap | 0.1% | 0.4% | 0.2% |
| For an open swap's blocks | 1.3% | 3.3% | 1.0% |
| **Why the last 10% were last** | 88% arrived late, 6% had a slower link, 4% waited to send, 1% for a first piece | 82% arrived late, 11% waited for a coordinator | All have slower links |

No link between surviving coordinators ended. Of the logged members' dials to running coordinators 60 timed out, for 3,906 failovers; among 40,000 before the changes it was 466 for 1,363.
The swarm uploaded 2.93 GB/s before the fault and 2.94 at 30 s after it. The fullest window had 82% of the budget, and the audit of 37 million transfers found no violation.

**Answer to question 2.** Stretch and failover meet their targets, and completion misses it by 96 members. 215 of the 216 incomplete ones were on one machine, whose host withheld 57% of its cores, and the other on a second with as much.
The other 126 machines, of which the median was 42% busy, completed all their members. So 117 members for each core did not keep every machine from saturating, and a test of each machine's speed at the start had not predicted it in the run of 40,000.

## What stands in the way

- **Failover is near its limit.** The 20,000 members of the killed coordinators need about 3 kB each, which is 6 s of what coordinators may borrow, and they spread their dials over 6.7 s. Four round trips through their own queues follow.
- **A silent coordinator is noticed late.** Its members registered elsewhere 85 s after the pause in the median, and 268 s at p99, since each finds out by its next request. They trade meanwhile, but nobody is introduced to them.
  Asking every 30 s would take 3% of the budget for as long as the release lasts.
- **Sending beyond the bound is 9% of a member's time**, and the main part of its stretch. At 0.2 Mbit/s the probe, handshakes and spurious retransmissions weigh far more than on the festival's links, so I did not tune for it.
- **Loans lapse above a round trip of 1.65 s between servers,** [since raised to 2.3 s](bugs/slow-link-ends-a-loan.md). A longer term would keep a restarted origin from its budget for as long.
