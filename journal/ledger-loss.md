# Damaged, restored and wiped ledgers

## Damage within the file

The decoder skipped a batch with a wrong checksum and stopped at a wrong length. Both were silent rollbacks. The members
in a damaged batch are unknown, so it is not enough to find the next batch.

| Option | Verdict |
|---|---|
| Search for the next valid batch | Still loses the damaged one, and cannot tell a damaged last batch from a torn one |
| Assume a balance of 2 with every member that has no later record | Safe, but that includes all strangers, so the peer could never begin another pair |
| Refuse to start | Safe, but the only remedy is to delete the ledger |
| Repeat each record in the next batch | No change of format, but it misses the last batch, and one sector holds both |
| **Two copies, at least 64 KiB apart; refuse to start if both are damaged before a valid batch** | Chosen |

The cost is one more `pwrite` and one more page in each sync. `BenchmarkPutAndSync`, alternating, on ext4 in a loaded
32-core virtual machine: 271, 146 and 166 µs with one copy; 190, 193 and 165 µs with two. The difference is within that
noise. A truncated first copy used to count as a torn tail; the file is preallocated, so no crash truncates it.

## Both ledgers lose the same swaps

`check-disks` reached a balance of 4. Two peers alone cannot close this. Take two histories of a peer A and a member B:

1. A backs up its disk. It then meets B and gives 2 pieces. B is wiped and A is restored.
2. A backs up its disk and is restored. B joins for the first time.

All surviving state is equal in the two, so A acts alike in both. The bound forbids A to send in the first. Some side
must send first in the second, and if B was restored too, the argument holds for B as well. A third party that recorded
every agreement would separate the histories, at one message per swap, which the origin budget cannot pay.

Recognizing a restored ledger from local evidence was considered and not built:

| Evidence of a copy | Misses | False alarms |
|---|---|---|
| Inode number or creation time stored in the file | Disk images, virtual machine and file system snapshots, a restore in place | Every move to another drive; FAT inode numbers |
| Change time later than the modification time | The same images and snapshots, a plain `cp`, Windows | A move, `chmod`, a backup tool's attributes |

The first conclusion was that even perfect detection is useless, because a restored member would have to distrust every
stranger. That was wrong: it needs to distrust only strangers that have also lost records. A partner with a complete ledger
and no record of the pair proves that there is nothing to remember. So the third party need not record agreements, only
that a ledger has moved on.

### Detecting a loss

| Option | Verdict |
|---|---|
| The coordinator compares a counter and the device key | A restored member that trades during an outage passes its old counter, and a copied directory has the same key |
| Positions of (random process number, counter), checked by the member against its own list | Chosen. Evidence stays valid however late it arrives, and from whichever node |
| A partner's record that is ahead marks the member | One liar would mark all its partners, which would then refuse each other. Only a position with the member's own HMAC tag counts |
| Report every sync | At one a second, 120,000 members cost 9.6 MB/s of acknowledgements, half the budget (computed) |
| Report with each `Report`, and between them within 0.5% of the budget | Chosen. Large swarms send no more packets. With 60 members, `coordinator_copies` rose from 0.007 to 0.035 (one run each) |

The first build held all trading until a coordinator had answered or all had failed, and then trusted the ledger. It failed
`every-fault` on seed 9 of 10, with a balance of 3. Two members were rolled back while their coordinator was cut off. The
other coordinator answered, with no evidence, and 4 and 8 s after the rollback they met a member with a known loss. They learned of
their own after 9 and 12 s. An answer proves something only if the coordinator saw the previous process end.

| After a start that no coordinator can verify | Verdict |
|---|---|
| Count it as a loss | Every loss of power would mark a member for good, and half the swarm would refuse each other |
| Be cautious for a minute after every start | A pair that crashes every few seconds would never trade |
| Be cautious for a minute, or for 5 s with nobody else to trade with | Chosen. In five runs, every rollback that had lost a swap was proved within 16 s. It also removed the wait for a coordinator at each start |

### One side loses a swap that the other never recorded

The model test reached 3 in 33 of 60,000 histories in which only one side was rolled back. The answering side sent blocks
as soon as its own ledger had the agreement, and the partner crashed before recording it.

| Option | Verdict |
|---|---|
| Exempt those halves in the model test and the audit | Released, and wrong: it hid a real excess |
| A stale member counts the partner's unanswered requests as given | Built first (commit "Detect lost ledgers and second devices"). Free, but an unnoticed rollback of one side still breaks the bound |
| No block until the partner confirms that it has recorded the agreement | Chosen. One complete ledger then suffices, with no detection |

`Confirm` adds a round trip before the answering side's half. The guess was that live swaps would suffer and that a pack's
pipeline would hide it. It is the reverse. The simulated `ceremony` with 1,000 viewers stayed at 100% on time, with the same
start-up p90. A 24 MB pack for 30 real processes at a 100 ms round trip gave these stretches. The builds ran at the same
time on an overloaded 32-core machine, so compare only within a column:

| Build, p50 / p90 | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| Without waiting for `Confirm` | 1.42 / 1.89 | 1.42 / 1.72 | 1.67 / 2.48 | 1.80 / 2.70 |
| With it | 1.53 / 2.08 | 1.49 / 2.09 | 1.75 / 2.70 | 1.83 / 2.87 |
| With it, and the agreement delay doubled in the request depth | 1.48 / 1.82 | 1.50 / 2.05 | 1.99 / 2.80 | 1.84 / 2.77 |

A prototype under heavier load gave a p90 of 4.79, 1.67 and 2.62 against 3.43, 1.65 and 1.73. The deeper pipeline gained
nothing clear and was not kept. The likely cost is the start of each of this short job's many sessions; a long job was not measured.

With losses on both sides, the model test found one more fault, at seed 14,451. A restored record that matched the partner's
resumed with too low a count of started halves, and was then the only record when the partner lost its own. A resumed
swap now counts as started. Both model tests then held for 150,000 histories each.

## One invitation on two devices

| The device that stays | Verdict |
|---|---|
| The one with the newer device key | Misses a copied directory, and locks out a member who restores a backup made before a reinstall |
| The process that registered last | Chosen. The remedy for a member is to start Pollen on the device that should run |

At first a `Register` alone took over. In `every-fault` one member stopped with no second device, most likely because an abandoned
registration arrived after an outage. A process now takes over only once it has answered its `Welcome`.

A higher generation used to stop a process. Coordinators without a link order generations by their clocks, so a lone device
could stop for its own dead predecessor, and a laptop that woke stopped for a device that had long been switched off.

| A process stops | Verdict |
|---|---|
| Unless its ledger has the other's position | Built first. It misses a wiped member, and a predecessor that reported no position |
| Unless the record says that the other has ended | No coordinator sees a loss of power |
| Only after both have registered once more | Needs no expiry at the coordinators. But the old device would first record a loss, which ends its sessions in mid-swap |
| For a recent answer to a response that contained its own generation | Chosen. Causality replaces the clocks, and an ordinary takeover costs no further round trip |

The new device's connections also replaced the old one's in mid-swap, which exhausted those pairs: in one run of 7 members it
kept 3 partners and took 685 of 1,224 pieces from the origin. A partner now lets the old device finish first.

A pushed takeover could also be old. It waited in the TCP connection of a sleeping laptop, which woke and stopped for a device
that had quit 5 s before.

| A pushed takeover | Verdict |
|---|---|
| Carries a time | The member's clock may be wrong, and a stopped process cannot time the message's wait |
| Makes the process register again | A large swarm delays registrations beyond the takeover's 2 s, so the two devices would take turns |
| Makes the process ask, on the same connection | Chosen. One round trip, and the answer is newer than the waking |

## A device that made no swap

Eight members tried their invitation, quit, and joined from another directory. Each lacked the position of its first start, so all
refused each other: 0 of 15 live segments, and 7 origin copies of a pack. Afterwards it was 15 of 15, and 1.11 copies.

| Option | Verdict |
|---|---|
| Report no position before the first swap | Weakens the bound: a process that is cut off, trades and is wiped leaves no evidence |
| Excuse a loss while nothing has been published | Misses a member who changes devices after the publication |
| Accept only a statement sent at an orderly exit | Sound, but it misses a killed process |
| Count the loss, and retract it on proof | Records written in between would look current after the next real loss |
| Report the last change, the first one at once, and excuse a process whose stream ended in order | Chosen |

The first plan was to reuse "the coordinator saw the connection close". That is also true after a reset, which discards unsent
data, and after a member has given up on a slow coordinator and trades on. So the proof is a separate field, and a member that
closes without exiting says so.

## Pairs that a wipe or rollback exhausts

The guess was that two open live swaps exhaust most pairs, and that the remedy was a session in which the restored member only
receives what its partner owes. Forty simulated histories with one wipe or rollback of a viewer had 199 such pairs:

| | Exhausted | Of those, at 2 pieces on both sides |
|---|---|---|
| What the partner's record says was sent takes the whole credit window | 4 (one run) | 2 |
| It takes its own size, which is all the credit of a wiped member | 8 (one run) | 4 |
| It takes no credit (chosen, for a stale record) | 2 and 3 | 2 and 2 |

The counts are small and the histories are not exactly repeatable. They show that the receive-only session would save about one pair in a
hundred, so it was not built. In seed 70033, where most members lose their ledgers, most refusals are of pairs in which both did.
That history also showed pairs that were exhausted only for the pack's larger pieces, and whose backoff kept the stream from dialling.

## Local evidence after all

File IDs and a marker outside the disk now detect most losses without another node:
[bugs/both-ledgers-rolled-back.md](bugs/both-ledgers-rolled-back.md).
