# Two restored ledgers exceed the pair bound

- **Found by** a model that tested the servers and wrote none of the code. The documents admitted it as an exception.
- **Symptom.** Two members got their ledgers back from backups while the servers were down. They waited 5 s and traded, and the balance
  reached 4, and 6 after a second restore.
- **Cause.** Only another node could prove a loss. [ledger-loss.md](../ledger-loss.md) had dismissed local evidence, because it misses disk images
  and takes a move for a loss. But it covers every loss without a reboot, and most restores of files with one.
- **Fix.** The ledger contains its own file ID, and the machine keeps a marker of its last change outside the disk. A marker that is ahead
  proves a rollback or a wipe. A copy without a marker is unverified until a coordinator answers, and a loss unless that saw its process end. A loss that is found at the start is in the first write of the
  file: before, a crash between the creation of a missing ledger and its next sync removed the evidence.
- **Failed attempt.** The first markers were in `/dev/shm` itself. On an overloaded machine with 11,000 files there, each start listed them all
  while syncs waited for the directory's lock, and `check-crashes` completed 33% beside 93% without markers. They now have their own directories.
- **Second failed attempt.** Every copy without a marker counted as a loss at once. A tester showed that two members that moved their directories
  after a reboot never traded again (`TestCopyOnARebootedMachineIsALossUnlessACoordinatorSawItsProcessEnd`).
- **Cost.** Two renames in the volatile directory for each sync that changes the ledger. A member that moves its state after a loss of power,
  or after it stopped during an outage, no longer trades with others that have recorded a loss. The file has version 5.
- **Tests.** `TestMachineShowsALossWithoutAnotherNode`, `TestMarkerShowsASnapshotThatKeepsTheFileID`,
  `TestLossOfTheFileSurvivesACrashAtTheStart`, `TestRestoredLedgerIsDetectedWithoutACoordinator`. The histories no longer excuse a
  loss without a reboot.

## What remains

That tester also reached a balance of 4, after a reboot, with three restores of files that the ID does not show: `cp` over the existing file, of a backup
from the same run; a backup from before the upgrade; and a return to the original of a copy. A restore that a coordinator confirms, because the lost
swaps were made during an outage, is a fourth. A [position in the user's cache](file-restore-after-reboot.md) now shows them.
The argument below covers only the case that leaves no sign.

Both members restore a disk image and restart their machines, and no coordinator or partner has seen the lost swaps.

| Way to close it | Why not |
|---|---|
| More local evidence | The disk is bit for bit that of a machine that lost power when the image was taken, and the memory is new. Only the clock differs, as it does for a machine that was off |
| Two restarted members never trade until a coordinator answers | Households switch off at night, so a coordinator's outage of one night would stop the swarm. The promise of completion forbids that |
| The same, but with an answer | An answer shows only what was reported. It excludes a loss only if no block is sent before a coordinator has stored its swap, and then a coordinator's crash stops all trading |
| Partners as witnesses | They already are. The pair's only witness is the partner, which has lost the swap too |

So a protocol that trades while no coordinator runs, also after a restart, acts alike in two histories of which only one allows it to send.
A partner that lies about its record can play the second loss, but not the first.
This case is a **limit**, and `scripts/known_issues/limit_restored_disk_images_exceed_pair_bound.py` shows it.
