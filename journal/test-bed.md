# A test bed of real processes

## Problem

Stretch, origin bytes and the promises have to be measured from outside real processes, on one machine and on a thousand. The test kernels have HTB, u32, ifb and TUN, but no netem and no drop action. The machines of a large run have no channel between them other than the swarm's own.

## Decisions

**No controller.** A controller that starts nodes and injects faults would have to survive the partitions and power cuts that it causes. Instead each machine expands the same seed into the same plan, keys, pack and catalog, and needs only its index, the host list and the start time. Resuming after a power cut is then the same command again. A machine's result is 14 kB for 60 viewers.

**One random stream per purpose.** With one stream, adding a fault would reassign every link, and two runs could not be compared member by member.

**Partitions in the delay line.** Delay needs a process that holds packets, so that process also sees both ends of each one. Whether to drop a packet is then a pure function of the plan and the time. The alternative, not built, was a zero-length queue selected by filters that change during the run. It also tells the sender of the drop at once, which a real outage does not. Runs without delay or partitions skip the line.

**Servers are counted, not shaped.** With a rate limit on the origin, the check of its budget could not fail.

**Timer slack.** On one-core virtual machines, 30 peers saturated the core at under 4 MB/s. The first guess was fsync, and it explained less than a third. The profile showed context switches, much of them from the Go runtime's monitor thread, which sleeps 20 µs at a time. Four machines, 16 KiB pieces, one run each:

| Setting | MB/s per machine | CPU |
|---|---|---|
| ext4, about 350 flushes a second | 2.7-3.1 | 100% |
| tmpfs | 3.0-5.1 | 82-100% |
| tmpfs, 5 ms timer slack and batch scheduling | 3.9-5.3 | 46-85% |

The two scheduling settings were not measured apart. They became `--timer-slack`. [peer-cost.md](peer-cost.md) continues with the product's side.

## Wrong results

**10.7% of chunks on time.** The first live run on several machines compared each release with the planned time of publication. The trace of a sampled viewer showed seven of eight chunks played, so the plan and the feed, which had started on a saturated core, disagreed. The lab now takes deadlines only from the feed's trace, after the merge, and runs members at a lower priority than servers.

**A lost machine lost its evidence.** Members that had finished before the loss would have counted as incomplete, 0.6% of a 100-machine run. `merge` now accepts a recovered result for a lost machine and ignores what it says about later times.

**The crashing pair did not crash in swaps.** In the first `pair-crash.toml`, a 256 KiB piece from the origin took about as long as a process lived, so the members mostly had nothing to trade. The replacement has slower links and 32 KiB pieces; 38 of one member's 50 kills then left a half sent and not repaid. It exposed a wait of one second after every start. With that fixed the pair reaches the same rate after the crashes as before (27 pieces per 15 s before, 26 after), but only 2 per 15 s during them, and one member misses the deadline. The deadline was not extended.

**Two rollbacks in one pair.** `every-fault.toml` rolled back a fifth of the members at once. Two partners lost the same swaps within a second, and their balance reached 4. No record of those swaps survives, so the case is outside the promise ([independent-check.md](independent-check.md)). The scenario now rolls back one member at a time.

## Repeating the tests under load

One passing run had hidden a punch defect that failed 4% of runs. Ten suites at once on 32 cores, four of them on 2 cores
each, then exposed the faults in [reachability.md](reachability.md) and the lost answers in [swap-log.md](swap-log.md).
After those fixes:

| Temporary files | Suites that failed |
|---|---|
| On one shared ext4 disk | 10 of 68 |
| In memory | 0 of 36 |

The probable cause is syncs that take seconds. In a short job the stall timeout is 3 s, and a partner whose first sync
exceeds it is refused for 48 s. The origin then completes the pack, but a test that expects trading, or a download in
progress, fails. One live test missed a segment. One correction left a pair without trade, possibly because a member held
more than an archive takes. No test's limits were changed for these.
