# Where the time goes

The main job is 48 GB for each of 120,000 members: 5.76 PB, which no cluster can move. So the table has it simulated, beside all its members for real with a
small pack, and few members with a large one. [lab.md](../docs/testing/lab.md#where-the-time-goes) defines each row. Every column is one run, on virtual machines
whose tunnels share their cores and whose speeds differ by up to a factor of two.

## The table

| | `simultaneous` | A third of it, after the fixes | `large-pack` | `festival` | `households` |
|---|---|---|---|---|---|
| Kind | Real, aeb92357 | Real, 3ebdbe0a | Real, ext4 | Simulated, `--scale 3` | Simulated, `--scale 3` |
| Members × pack | 120,000 × 10 MB | 40,000 × 10 MB | 16 × 10 GB | 120,000 × 48 GB | 120,000 × 48 GB |
| Machines × cores | 108 × 8 | 36 × 8 | 16 × 2 | | |
| Complete | **81.8%** | **97.7%** | 100% | 97.0% | 86.5% |
| Stretch p50 / p90 | 1.24 / **infinite** | 1.18 / **1.64** | 1.06 / 1.07 | 1.12 / 1.18 | 1.09 / 1.10 |
| **Half / 90% / last** | seconds | seconds | seconds | hours | hours |
| Registered | 176 / 320 / 695 | 175 / 315 / 400 | 0.1 / 0.1 / 0.1 | 0.10 / 0.16 / 0.38 | 1.0 / 13.2 / 32.0 |
| First piece | 251 / 584 / 737 | 224 / 425 / 520 | 0.2 / 0.3 / 0.3 | 0.33 / 0.53 / 0.82 | 1.0 / 13.2 / 32.0 |
| File table | 263 / 593 / 768 | 235 / 435 / 539 | 0.4 / 0.6 / 0.6 | not modelled | not modelled |
| First swap | 260 / 587 / 749 | 230 / 427 / 527 | 0.2 / 0.4 / 0.4 | 0.33 / 0.53 / 0.83 | 1.0 / 13.2 / 32.0 |
| Half | 503 / 841 / never | 453 / 678 / 819 | 266 / 266 / 266 | 3.6 / 11.7 / never | 8.5 / 31.0 / never |
| Last piece, and verified within 0.1 s | 736 / never / never | 675 / 929 / never | 532 / 532 / 535 | 6.7 / 23.0 / never | 13.2 / never / never |
| **Limit** | 581 / 730 / 849 | 580 / 730 / 849 | 500 / 500 / 500 | 5.9 / 20.8 / never | 12.4 / never / never |
| **Requests: typical / slowest 1%** | seconds | seconds | seconds | not modelled | not modelled |
| Registration | 0.22 / 15 | 0.06 / 5.8 | 0.11 / 0.19 | | |
| Failover | **72 / 263** | 4.1 / 53 | 0.23 / 0.33 | | |
| Swap | 9.8 / 34 | 9.8 / 30 | 0.07 / 0.28 | | |
| **Online time until the 90%** | | | | | |
| Sending | 78.8% | 89.8% | 73.7% | 96.0% | 98.4% |
| Waiting for a coordinator | 0.5% | 0.01% | 0 | 0 | 0 |
| For a first piece | **17.1%** | **8.0%** | 0.01% | 2.6% | 0.1% |
| For a partner or a possible swap | 1.0% | 0.5% | 0.4% | 0.4% | 0.2% |
| For an open swap's blocks | 2.6% | 1.6% | 25.9% | 1.0% | 1.4% |
| Overlapping: computing; on disk | 0.2%; in memory | 0.2%; in memory | 18%; 6.6% | not modelled | not modelled |
| **Why the last 10% were last** | 94% waited for a first piece | 82% waited for a first piece, 18% arrived late | No tail: 3 s | All have slower links | 46% a slower link, 34% hours offline, 20% a late start |

**The limit** is when a member has been online for the pack ÷ its own nominal link rate, which the trade rule does not let it beat, or for one copy at the budget if that is longer, as in
`large-pack`. Links there are 25% faster than the origin, which is their idle time. The limit ignores headers, which add 6.5% at an MTU of 1,500; the real runs had 17,000. "Never" means not by the deadline:
1,000 s, or 36 h. The limit itself completes 97.0% of `festival` and 88.0% of `households`.

`simultaneous` has links of 0.16-0.24 Mbit/s, arrivals over 350 s, and at 375 s the loss of one of four origins and a third of the coordinators. The second column has a third of the members and
of the budget, and six coordinators for twelve, because the first had used most of the machine time. So it does not show the fixes at full size.

**What it says.** Members are busy sending, and half and 90% of the full job finish within 1.13 of the limit. Computing and disks do not matter. What is left to gain
is at the servers: the first piece, and recovery from a fault.

## Questions for many machines

`dense-core` on one core of the 32-core machine, with fd83e249: 120 members reach a stretch of 1.136 / 1.161 (p50 / p90), and 240 reach
1.148 / 1.181 at 72 CPU s/GB and 94% of the core. So one machine carries at most 7,700 such members, and loads a server with a sixteenth of a festival.
That leaves open:

1. What does a core of a test machine carry, where tunnels and a real disk share it? A dozen small machines answer that.
2. Do 120,000 members that all trade at once recover from the loss of an origin and a third of the coordinators? 40,000 then look for a
   coordinator and 30,000 for an origin in the same seconds. The rehearsal's faults of that kind did not show with 12,000 members.
3. Where does the time go with a pack of gigabytes on real disks? One machine has room for four members of 8 GB, on one disk. Sixteen small machines give each member its own.
4. Do real servers carry 1,200,000 emulated members through the loss of a third of the coordinators? That takes 64 coordinators and about 150 GB.
5. Do the fixes end the collapse of question 2? A third of the members on a third of the budget loads each byte of it alike.
6. With a shorter probe that ends before the first piece, do the origins keep up with the arrivals? One machine says so for 600 members, but an origin releases
   sessions only beyond 4,096. 10,000 members on two origins and a twelfth of the budget are the least that shows it.
7. Do 120,000 then meet the targets through the same faults as in question 2? Only the full size has 40,000 members looking for a coordinator at once.

## What a core carries

The plan was 240 members of 25 MB on each of 500 cores. That was wrong by a factor of four: a test machine's core carried 3 MB/s, where this one's carries 12.

| Machines, members for each core | Disk, MTU | Complete, of the feasible | Stretch p90 | Mean CPU |
|---|---|---|---|---|
| 6 of two cores, 240 | ext4, 6,000 | 5% | infinite; a sync took 1.1 s in the median | 89% |
| The same with pieces of 64 KiB | ext4, 6,000 | 26% | infinite | 91% |
| The same with 32 KiB | Memory, 6,000 | 50% | infinite; registrations timed out in the run queue | 91% |
| 10 of one core, 140, after the savings below | Memory, 17,000 | 95.3% | 1.30 | 64% |
| 6 of two cores, 140 | Memory, 17,000 | 99.4% | 1.28 | 60% |
| 4 of eight cores, 140 | Memory, 17,000 | 99.95% | 1.22 | 52% |

A slow member's CPU time goes to waking up. Each row is 25 members for 15 s on one busy core, side by side with the row that it is compared to:

| Change | Context switches | CPU time | Kept |
|---|---|---|---|
| The store polled two files every 100 ms. It now does so when it is awake anyway | −39%, and −10% in a second run | −24%, −4% | In the product. A preference of another process now waits for the next piece, at most 2 s |
| A full TCP window was polled every 20 ms at a round trip of a second. Now eight times in a round trip | −51% | −29% | In the product |
| A timer slack of 25 ms, `GOMAXPROCS=1` and `GOGC=100` for members | −34% | −12% | In the large runs only |

The trials also showed that each machine wrote a change log with other entry IDs, so the servers saw forks. The lab now draws them from the seed.

## The collapse

The trial of 4,480 members passed the same faults with a stretch p90 of 1.22. With 120,000, at 343 arrivals a second, three things went wrong.

1. **The origins used half of the budget.** They sent 10.2 MB/s of 20 while tens of thousands waited for a first piece, and the coordinators 3.5 from their listening ports.
   After the fault an origin's limiter had a rate of 2.75 MB/s of its 5: the rest was lent to coordinators. So at most 84,000 members traded at once.
   The first guess, that the test bed's timer slack throttled the origins, was wrong: removing it from one during the run changed nothing.
2. **After the fault nobody registered for 120 s**, among the 1,100 members of one machine. Each coordinator's accept queue held 4,096 connections, of which 3,100 to 4,000 were
   already closed. A connection waited 8 to 50 s for a handshake that the budget could pay, and its client 4 s. Members got through only once their timeout had doubled twice, after two rounds over twelve coordinators.
3. **Coordinators lost their loans.** The origins' accept queues were full too, so two of eight stayed at their base share of 167 kB/s when they needed most.

Trading did not depend on any of it. The uplinks of members that held a piece were 95.3% busy before the fault, 94.0% 30 s later and 92% at the lowest reading, and the
swarm's upload kept rising. The audit of 36 million transfers found no violation other than the 90%. All servers together peaked at 79% of the budget over 10 s, without the connections that they dialed.

**The fix of the second.** While accepts wait, a server shortens its backlog to what it accepted in the last second, and it skips a connection whose client has closed it.
The kernel drops the other SYNs at no cost to the budget. With 24,000 emulated members, 2 MB/s and one of three coordinators killed, side by side:

| | Failover p50 / p99 / last | Slowest 1% of handshakes |
|---|---|---|
| Before | 41 / 68 / 78 s | 8.0 s |
| After | 17 / 47 / 49 s | 3.7 s |

Accepting everything and serving the newest first was not built: each attempt would then cost 300 bytes of budget, and a reset makes its client try the next coordinator at once.

**A mistake in it.** One second without a wait restored the whole backlog. With 260,000 members retrying, it then filled at once and overdrew the budget. It now doubles each second: see the next table.

[one-budget.md](one-budget.md) has the fixes of the first and the third. The second column of the table has all three, before that correction: the origins got 63% of the budget instead of 51%,
92% of the members traded at once, and the uplinks of those with a piece stayed above 96% busy through the fault. What each fix gains there was not separated.

## Real servers, emulated members

64 coordinators, the most that a catalog may list, and four origins within 20 MB/s, for a roster of 1,200,000 and 48 GB; 16 machines of four cores, which also ran `pollen-lab load coordinator`.
2,000 members arrive each second, register, probe, report, and ask for candidates every 10 minutes. They fetch no pieces. Then 21 coordinators are killed.
A process had 20,000 descriptors, so 43 coordinators hold 800,000 members and not more.

| | 800,000, backlog restored at once | 800,000, backlog doubling | 1,200,000; the 21 restart after 60 s |
|---|---|---|---|
| Served with candidates | 799,998 | 800,000 | 1,200,000 |
| Lost their coordinator | 262,722 | 262,372 | 399,433 |
| Of those, registered again at the end | 92.0% after 230 s | 98.0% after 230 s | **41%** after 280 s |
| Failover of those: p50 / p99 | 95 / 213 s | 88 / 180 s | 161 / 275 s |
| Handshake; candidates: p50 / p99, ms | 34 / 3,900; 9 / 770 | 44 / 3,900; 10 / 820 | 27 / 4,000; 11 / 1,400 |

Percentiles are the median over 64 generators. A coordinator with 12,500 members had 323 MB, and had used 0.3 cores on average. One with 18,750 had 458 MB.
In the last column the survivors were full within seconds, and the restarted ones registered 700 members a second together: 33 each, as the 43 did in the second column.

## What stands in the way

- **The first piece.** A member of `simultaneous` costs the origins a piece of 32 KiB and a session, and the coordinators a registration and a probe, so 343 a second need about the whole budget. The servers
  sent 81% of it. An origin's limiter spent 1.07 of its 1.25 MB/s, since it reserves room to resend 1.5 MB that wait for acknowledgements behind the members' own probes, and a coordinator's 0.23 of 0.28.
  The queue serves fast members first, so the slowest wait longest. In `festival` the median member waits 15 minutes. [Entry swaps](entry-swaps.md) avoid that cost, but apply to neither job: their first
  pieces fit in one copy, or are under 64 KiB. No large real run has used them.
- **Failover is bound by the budget.** The 43 survivors may borrow 54% of it, since each has a fixed 64th of 80%, and they registered 1,400 members a second. At that rate 400,000 take 5 minutes, and twice that on the 21 alone. Members that fail a whole round then wait up to 3 minutes, while the queues are already empty.
- **A lost origin takes its share with it.** The origins' rate fell from 4.05 to 3.25 MB/s with members waiting.
- **The probe on a very slow link.** At an MTU of 17,000 its first window exceeds the router's queue. A third of the first registrations ended after 8 to 13 s and were repeated. Those count as failovers in the table.
- **Matched rescue keeps some members.** With 4,480 members and a close deadline, 3.6% took over 10 of 190 pieces from the origin, some over 100, and together most of its egress. Their upload to it leaves their swaps too little to look served.
- **Not explained:** in `large-pack` each member's registration ended every 30 to 60 s, and was back in 0.2 s. Four smaller runs on one machine did not show it.
