# Where the time goes

The main job is 48 GB for each of 120,000 members: 5.76 PB, which no cluster can move. So the table has it simulated, beside all its members
for real with a small pack. [lab.md](../docs/testing/lab.md#where-the-time-goes) defines each row. Every column is one run.

## The table

| | `simultaneous` | `festival` | `households` |
|---|---|---|---|
| Kind | Real, aeb92357 | Simulated, `--scale 8` | Simulated, `--scale 8` |
| Size | 120,000 × 10 MB at 0.16-0.24 Mbit/s, on 108 machines of 8 cores | 120,000 × 48 GB | 120,000 × 48 GB |
| Complete; stretch p50 / p90 | **81.8%**; 1.24 / **infinite** | 97.0%; 1.11 / 1.14 | 86.6%; 1.09 / 1.10 |
| **From the start: half / 90% / last** | seconds | hours | hours |
| Registered | 176 / 320 / 695 | 0.10 / 0.16 / 0.23 | 1.0 / 13.1 / 31.9 |
| First piece | 251 / 584 / 737 | 0.25 / 0.43 / 0.73 | 1.0 / 13.1 / 31.9 |
| File table | 263 / 593 / 768 | not modelled | not modelled |
| First swap | 260 / 587 / 749 | 0.26 / 0.44 / 0.74 | 1.0 / 13.1 / 32.0 |
| Half | 503 / 841 / never | 3.5 / 11.7 / never | 8.4 / 31.0 / never |
| Last piece, and verified | 736 / never / never | 6.6 / 23.0 / never | 13.0 / never / never |
| **Limit** | 581 / 730 / 849 | 5.9 / 20.8 / never | 12.3 / never / never |
| **Requests: typical / slowest 1%** | seconds | not modelled | not modelled |
| Registration; failover | 0.22 / 15; **72 / 263** | | |
| Swap | 9.8 / 34 | | |
| **Online time until the 90%** | | | |
| Sending | 78.8% | 96.9% | 98.4% |
| Waiting for a coordinator; a first piece | 0.5%; **17.1%** | 0; 1.8% | 0; 0.1% |
| For a partner; a possible swap | 0.04%; 1.0% | 0; 0.3% | 0; 0.1% |
| For an open swap's blocks | 2.6% | 1.0% | 1.4% |
| Overlapping: computing; on disk | 0.24%; 0.02% (in memory) | not modelled | not modelled |
| **Why the last 10% were last** | 94% waited for a first piece, 361 s on average | All have slower links | 48% a slower link, 34% hours offline, 18% a late start |

**The limit** is when a member has been online for the pack ÷ its own nominal link rate, which the trade rule does not let it beat. It ignores headers, which
add 6.5% at an MTU of 1,500. "Never" means not by the deadline: 1,000 s, or 36 h. The limit itself completes 97.0% of `festival` and 88.2% of `households`.

**What it says.** Members are busy sending, and the full job is within 1.11 of its limit. Computing and disks do not matter. All that is left to gain
is at the servers: in admission, and in recovery from a fault during it.

## Questions for many machines

`dense-core` on one core of the 32-core machine, with fd83e249: 120 members reach a stretch of 1.136 / 1.161 (p50 / p90), and 240 reach
1.148 / 1.181 at 72 CPU s/GB and 94% of the core. So one machine carries at most 7,700 such members, and loads a server with a sixteenth of a festival.
That leaves open:

1. What does a core of a test machine carry, where tunnels and a real disk share it? A dozen small machines answer that.
2. Do 120,000 members that all trade at once recover from the loss of an origin and a third of the coordinators? 40,000 then look for a
   coordinator and 30,000 for an origin in the same seconds. The rehearsal's faults of that kind did not show with 12,000 members.
3. Where does the time go with a pack of gigabytes on real disks? One machine has room for four members of 8 GB, on one disk. Sixteen small machines give each member its own.
4. Do real servers carry 1,200,000 emulated members through the loss of a third of the coordinators? That takes 64 coordinators and about 150 GB.
5. Do the fixes end the collapse of question 2? A third of the members, arriving as fast, load the servers alike.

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

1. **The origins used half of the budget.** They sent 10.3 MB/s of 20 while tens of thousands waited for a first piece, and the coordinators 3.3.
   Each origin's limiter had a rate of 2.75 MB/s of its 5: the rest was lent to coordinators that did not use it. So at most 84,000 members traded at once.
   The first guess, that the test bed's timer slack throttled the origins, was wrong: removing it from one during the run changed nothing.
2. **After the fault nobody registered for 120 s**, among the 1,100 members of one machine. Each coordinator's accept queue held 4,096 connections, of which 3,100 to 4,000 were
   already closed. A connection waited 8 to 50 s for a handshake that the budget could pay, and its client 4 s. Members got through only once their timeout had doubled twice, after two rounds over twelve coordinators.
3. **Coordinators lost their loans.** The origins' accept queues were full too, so two of eight stayed at their base share of 167 kB/s when they needed most.

Trading did not depend on any of it. The uplinks of members that held a piece were 95.3% busy before the fault, 94.0% 30 s later and 92% at the lowest reading, and the
swarm's upload kept rising. The audit of 36 million transfers found no violation other than the 90%.

**The fix of the second.** While accepts wait, a server shortens its backlog to what it accepted in the last second, and it skips a connection whose client has closed it.
The kernel drops the other SYNs at no cost to the budget. With 24,000 emulated members, 2 MB/s and one of three coordinators killed, side by side:

| | Failover p50 / p99 / last | Slowest 1% of handshakes |
|---|---|---|
| Before | 41 / 68 / 78 s | 8.0 s |
| After | 17 / 47 / 49 s | 3.7 s |

Accepting everything and serving the newest first was not built: each attempt would then cost 300 bytes of budget, and a reset makes its client try the next coordinator at once.
