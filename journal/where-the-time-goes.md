# Where the time goes

The main job is 48 GB for each of 120,000 members: 5.76 PB, which no cluster can move. So the table has it simulated, beside all its members for real with a
small pack, and few members with a large one. [lab.md](../docs/testing/lab.md#where-the-time-goes) defines each row. Every column is one run, on virtual machines
whose tunnels share their cores and whose speeds differ by up to a factor of two. [A later page](failover-at-size.md#120000-members-after-the-changes) has the table of a newer build, and explains the failover.

## The table

| | `simultaneous` | The same, first run | A third of it, after the first fixes | `large-pack` | `festival` | `households` |
|---|---|---|---|---|---|---|
| Kind | Real, 1c5db1ac | Real, aeb92357 | Real, 3ebdbe0a | Real, ext4 | Simulated, `--scale 3` | Simulated, `--scale 3` |
| Members × pack | 120,000 × 10 MB | 120,000 × 10 MB | 40,000 × 10 MB | 16 × 10 GB | 120,000 × 48 GB | 120,000 × 48 GB |
| Machines × cores | 108 × 8 | 108 × 8 | 36 × 8 | 16 × 2 | | |
| Complete | **98.9%** | **81.8%** | **97.7%** | 100% | 97.0% | 86.5% |
| Stretch p50 / p90 | 1.15 / 1.23 | 1.24 / **infinite** | 1.18 / **1.64** | 1.06 / 1.07 | 1.12 / 1.18 | 1.09 / 1.10 |
| **Half / 90% / last** | seconds | seconds | seconds | seconds | hours | hours |
| Registered | 176 / 322 / 601 | 176 / 320 / 695 | 175 / 315 / 400 | 0.1 / 0.1 / 0.1 | 0.10 / 0.16 / 0.38 | 1.0 / 13.2 / 32.0 |
| First piece | 180 / 329 / 688 | 251 / 584 / 737 | 224 / 425 / 520 | 0.2 / 0.3 / 0.3 | 0.33 / 0.53 / 0.82 | 1.0 / 13.2 / 32.0 |
| File table | 186 / 337 / 723 | 263 / 593 / 768 | 235 / 435 / 539 | 0.4 / 0.6 / 0.6 | not modelled | not modelled |
| First swap | 184 / 334 / 702 | 260 / 587 / 749 | 230 / 427 / 527 | 0.2 / 0.4 / 0.4 | 0.33 / 0.53 / 0.83 | 1.0 / 13.2 / 32.0 |
| Half | 414 / 573 / never | 503 / 841 / never | 453 / 678 / 819 | 266 / 266 / 266 | 3.6 / 11.7 / never | 8.5 / 31.0 / never |
| Last piece, and verified within 0.1 s | 644 / 817 / never | 736 / never / never | 675 / 929 / never | 532 / 532 / 535 | 6.7 / 23.0 / never | 13.2 / never / never |
| **Limit** | 581 / 730 / 849 | 581 / 730 / 849 | 580 / 730 / 849 | 500 / 500 / 500 | 5.9 / 20.8 / never | 12.4 / never / never |
| **Requests: typical / slowest 1%** | seconds | seconds | seconds | seconds | not modelled | not modelled |
| Registration | 0.21 / 9.8 | 0.22 / 15 | 0.06 / 5.8 | 0.11 / 0.19 | | |
| Failover | **69 / 287** | **72 / 263** | 4.1 / 53 | 0.23 / 0.33 | | |
| Swap | 9.8 / 33 | 9.8 / 34 | 9.8 / 30 | 0.07 / 0.28 | | |
| **Online time until the 90%** | | | | | | |
| Sending | 95.1% | 78.8% | 89.8% | 73.7% | 96.0% | 98.4% |
| Waiting for a coordinator | 0.8% | 0.5% | 0.01% | 0 | 0 | 0 |
| For a first piece | 0.4% | **17.1%** | **8.0%** | 0.01% | 2.6% | 0.1% |
| For a partner or a possible swap | 0.4% | 1.0% | 0.5% | 0.4% | 0.4% | 0.2% |
| For an open swap's blocks | 3.3% | 2.6% | 1.6% | 25.9% | 1.0% | 1.4% |
| Overlapping: computing; on disk | 0.3%; in memory | 0.2%; in memory | 0.2%; in memory | 18%; 6.6% | not modelled | not modelled |
| **Why the last 10% were last** | 82% arrived late, 11% waited for a coordinator, 4% had a slower link | 94% waited for a first piece | 82% waited for a first piece, 18% arrived late | No tail: 3 s | All have slower links | 46% a slower link, 34% hours offline, 20% a late start |

**The limit** is when a member has been online for the pack ÷ its own nominal link rate, which the trade rule does not let it beat, or for one copy at the budget if that is longer, as in
`large-pack`. Links there are 25% faster than the origin, which is their idle time. The limit ignores headers, which add 6.5% at an MTU of 1,500; the real runs had 17,000. "Never" means not by the deadline:
1,000 s, or 36 h. The limit itself completes 97.0% of `festival` and 88.0% of `households`.

`simultaneous` has links of 0.16-0.24 Mbit/s, arrivals over 350 s, and at 375 s the loss of one of four origins and a third of the coordinators. The third column has a third of the members and
of the budget, and six coordinators for twelve. [The second full run](#the-second-full-run) explains the first column.

**What it says.** Members are busy sending, and half and 90% of the full job finish within 1.13 of the limit. Computing and disks do not matter. What is left to gain
is the time that a member needs to find another coordinator, during which it goes on trading.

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

[one-budget.md](one-budget.md) has the fixes of the first and the third. The third column of the table has all three, before that correction: the origins got 63% of the budget instead of 51%,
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

## The first piece was not the limit

The run of 40,000 suggested that whole first pieces need the whole budget, and that [entry swaps](entry-swaps.md) were the cure. Both were wrong. Each arrival has 58 kB of budget, and
a piece with its session costs 37 kB and the coordinators 8. The rest was wasted, mostly because of the rate probe.

Real members of `simultaneous` on one machine, with 58 kB for each arrival. One run each, of 280 to 540 members. Times are from a member's start: p50 / p90.

| | Registrations for each | First piece from a partner, s | 20 pieces, s | At the origin |
|---|---|---|---|---|
| Before | 1.77 | 15.5 / 61 | 44 / 53 | Saturated. A tenth waited over 57 s |
| Entry swaps, forced for pieces of 32 KiB | 1.55 | 46 / 65 | 75 / 95 | A barter took 29 / 42 s |
| The probe follows its acknowledgements | 1.00 | 5.5 / 8.3 | 36 / 42 | **Worse**: 82 resets for 282 members, of which a third had no piece |
| And the first demand waits for the probe | 1.01 | 6.1 / 10.2 | 37 / 45 | 37 kB for each piece, and nobody waited |

Times are of the members that had got that far when the run was stopped. A barter is 16 swaps in turn, each behind its partner's queue. It adds 30 s, or 0.075 of stretch, so the thresholds of entry swaps stay.

1. **The probe took the uplink for 12 s.** The socket accepted all 312 kB at once. The member gave up after 8 s and registered again.
2. **The origin retransmitted first pieces** whose acknowledgements waited behind the probe. Those bytes used its reserve, so it reset the sockets and sent the pieces again, as rescue, after
   every other first piece. A shorter probe alone made that worse: the handshake now ended before the queue formed, so the origin's timeout was short. An MTU of 17,000 magnifies it, since each retransmitted segment is half a piece.

With 10,000 members on nine machines and a twelfth of the budget, 13% still had no piece after 270 s, and 17% of the origins' bytes were retransmissions. Three changes followed, which were measured together:

3. **A wait for budget looked like distance.** A member whose handshake takes over 75 ms probes later, and so during its first piece. It now takes the kernel's round trip.
4. **Reports.** An acknowledgement and a dashboard's copy cost 160 bytes, every 2 s at first. They now start at the interval at which they take 5% of the budget: 19 s here.
5. **The slowest waited until the arrivals ended**, because faster ones always went first. The order is now that in which the waits reach a tenth of each member's least time. In `festival` (simulated,
   `--scale 64`, with the change before), stretch p90 went from 1.164 to 1.161, and that of the fastest class from 1.42 to 1.38, but its p99, the second worst of 150, from 1.54 to 2.68.

The origins then needed 1.09 MB/s instead of all the 1.16 that they got, and the coordinators 0.23 instead of 0.29. Through the loss of one of two origins and one of three coordinators, all 10,000 completed, at a stretch of 1.13 / 1.17,
and the longest wait for a first piece was 15 s.

## The second full run

| 120,000 members | Result | Target |
|---|---|---|
| Complete | **98.9%** | 99.5% |
| Stretch p90 | 1.233 | 1.25 |
| The swarm's upload before the loss, and in the next two intervals of 17 s | 2.78; 2.81, 2.78 GB/s | 90% after 30 s |
| Violations, in 37 million transfers | None | None |

The origins sent 13 to 16 MB/s during the arrivals and the coordinators' listening ports 1.4 to 4.0. The fullest window had 82% of the budget.

**Who missed.** 1,246 of the 1,337 were on three machines that were 96% busy and carried under half of the others' traffic. The other 105 machines completed 99.92%. That does not excuse the product:
1,180 of the 1,337 had not registered by 380 s, and some waited for 395 s, which fits three rounds over twelve coordinators with timeouts of 4, 8 and 16 s.

**Failover took 69 s in the median**, and 8 s with 10,000 members and three coordinators. The coordinators' listening ports sent only 3.5 MB/s meanwhile. 60,000 emulated members with the same servers and faults
were half back within 10 s, which points to the members' uplinks. A registration takes three round trips, each behind a queue of a second or more, and had 4 s for all of them. A member abandoned
a handshake that was paid for, and did the same at every coordinator before its timeout doubled. The timeout now starts again after the handshake, and grows by that one's duration. With 400 real members, twelve coordinators and ample budget, one run each:

| | Registrations abandoned after a handshake | Failover p50 / p90 / p99 |
|---|---|---|
| As in the full run | 80, for 123 failovers | 7 / 19 / 53 s |
| After | 0, for 142 | 7 / 13 / 18 s |

**That change has not run with 120,000**, and 400 members do not show that it explains all of the 69 s. In the full run, links between surviving coordinators also ended repeatedly for two minutes, which no smaller run showed.

## Failover at 17 B/s for each member

36,000 emulated members, six real coordinators and 600 kB/s, on one machine. Two coordinators are killed for good. One run each.

| Each adds to those above it | Registered again | p50 / p99 |
|---|---|---|
| Before | 98.7% after 290 s | 95 / 222 s |
| Survivors borrow the lost ones' part, and reports start at a minute | All after 200 s | 83 / 196 s |
| The spread of retries starts at a quarter of its 3 minutes, and doubles | All after 162 s | 43 / 124 s |

The guess was that the budget bounds a failover. It did for 20 s. After that the members slept, and in the second row three quarters of the coordinators' budget were unused. The runs with 800,000 and 1,200,000 also
overstated the cost: the emulated members did not state their catalog, and so got it again with each registration. They were not repeated.

## What stands in the way

- **A lost origin takes its share with it.** The others cannot tell its loss from a partition, in which it goes on sending. Removing it from `pollen.toml` frees the share.
- **First pieces leave little margin.** 343 arrivals a second take over four fifths of the budget, and loans and the reserve for retransmissions most of the rest. Beyond that members queue. In `festival` the median member waited 15 minutes, and [now barters](entry-swaps.md#the-festival-itself).
- **Members redial a dead origin** every few seconds. Its machine's resets cost 150 kB/s for 4,000 of them.
- **Matched rescue keeps some members.** With 4,480 members and a close deadline, 3.6% took over 10 of 190 pieces from the origin, some over 100, and together most of its egress. Their upload to it leaves their swaps too little to look served.
- **Not explained:** in `large-pack` each member's registration ended every 30 to 60 s, and was back in 0.2 s. Four smaller runs on one machine did not show it.
