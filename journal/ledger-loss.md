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

`check-disks` reached a balance of 4. This cannot be closed. Take two histories of a peer A and a member B:

1. A backs up its disk. It then meets B and gives 2 pieces. B is wiped and A is restored.
2. A backs up its disk and is restored. B joins for the first time.

All surviving state is equal in the two, so A acts alike in both. The bound forbids A to send in the first. Some side
must send first in the second, and if B was restored too, the argument holds for B as well. A third party that recorded
every agreement would separate the histories, at one message per swap, which the origin budget cannot pay.

Recognizing a restored ledger would narrow the gap. It was not built:

| Evidence of a copy | Misses | False alarms |
|---|---|---|
| Inode number or creation time stored in the file | Disk images, virtual machine and file system snapshots, a restore in place | Every move to another drive; FAT inode numbers |
| Change time later than the modification time | The same images and snapshots, a plain `cp`, Windows | A move, `chmod`, a backup tool's attributes |

Even perfect detection does not separate the two histories, since A is restored in both. A could only assume a balance
of 2 with every member that cannot vouch for the gap, which includes everybody who joins later. A stranger is trusted with
one block, so with 256 KiB pieces none of those pairs could start. Moving the output directory to a larger drive, which
is supported, would cost a member those partners; deleting the ledger would undo the caution anyway. Assuming 2 only
towards partners that were visibly restored or wiped would catch the lab's `cp -a` in some runs, and leave the bound
unguaranteed. The excess is at most 2 pieces for each rollback and pair, and only the giver's own action can cause it.

`TestPairBoundHoldsUnderRandomFaults` found a smaller form of the same gap. It first counted every half of which a block
arrived, and reached 3 in 33 of 60,000 histories with rollbacks. In each one that was inspected, the partner had only
crashed: it accepts blocks as soon as the answer arrives, and records the agreement in its next round. Delaying the
receiver until that sync would add a round to live swaps and would not unsend a byte. The limit is now stated, and the
test exempts exactly the halves whose agreement reached neither surviving ledger. It then held for 120,000 histories.
