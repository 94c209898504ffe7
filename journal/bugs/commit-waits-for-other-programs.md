# A download of many small files stalls beside other programs' writes

- **Found by** `TestThousandsOfFilesUnderALowDescriptorLimit`, which passed its timeout of 2 minutes once, at a load average of 330 and with tasks waiting for the disk half of the time.
- **Symptom.** Both members' holdings stood still at the same time, at 64% and 44%. They held less than the origin's first copy and their swaps add up to, so the rest awaited a commit.
- **Likely cause, not proven.** A commit of 256 files [calls `syncfs`](../many-files.md), which also waits for every other program's writes. No stack was captured.
- **Measured.** The test takes 6.5 s. Beside three writers of 500 MB each it took 23 s under `strace`, and each `syncfs` 2 to 3 s. 20 runs, four at a time on 3 cores, showed no deadlock.
- **Compared.** The system calls alone, for files of 10 kB on a shared ext4 volume, three alternating runs each:

  | Files | Added writers | `syncfs` | `fdatasync` for each |
  |---|---|---|---|
  | 300 | None | 32, 69 and 1,720 ms | 18 to 21 ms |
  | 3,000 | None | 94 to 121 ms | 144 to 148 ms |
  | 300 | Three | 304 to 420 ms | 16 to 20 ms |
  | 3,000 | Three | 435 to 654 ms | 156 to 177 ms |

- **Fix.** The store times both ways, starts with a sync of each file, and uses `syncfs` only while its last duration is below what the files would take. A busy volume therefore delays one commit, and not each.
- **Test.** `TestVolumeIsSyncedOnlyWhileThatIsFaster`. The original stall was not reproduced, so that it had this cause remains unproven.
- **Cost.** After one slow `syncfs`, a download keeps the way that was up to 1.6 times slower on a quiet disk.
- **Seen again after the fix**, once, at a load average of 300 with 3 GB of other programs' dirty pages. One member held 73% of the pieces and had finished only 47% of the files for two minutes, so a commit was stuck.
  That fits the store's first trial of `syncfs`, whose duration it cannot know before. 150 runs that were to dump the stacks did not stall. Removing `syncfs` would cost [a factor of 4.6](../many-files.md) on a quiet disk.
  Not tried: a timeout after which the files are synced one by one. The call itself cannot be interrupted, so it would still delay an exit.
