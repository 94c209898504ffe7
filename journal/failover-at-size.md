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
