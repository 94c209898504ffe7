# A download of many small files stalls beside other programs' writes

- **Found by** `TestThousandsOfFilesUnderALowDescriptorLimit`, which passed its timeout of 2 minutes once, at a load average of 330 and with tasks waiting for the disk half of the time.
- **Symptom.** Both members' holdings stood still at the same time, at 64% and 44%. They held less than the origin's first copy and their swaps add up to, so the rest awaited a commit.
- **First guess.** A commit of 256 files [calls `syncfs`](../many-files.md), which also waits for every other program's writes. No stack was captured.
- **Measured.** The test takes 6.5 s. Beside three writers of 500 MB each it took 23 s under `strace`, and each `syncfs` 2 to 3 s. 20 runs, four at a time on 3 cores, showed no deadlock.
- **Compared.** The system calls alone, for files of 10 kB on a shared ext4 volume, three alternating runs each:

  | Files | Added writers | `syncfs` | `fdatasync` for each |
  |---|---|---|---|
  | 300 | None | 32, 69 and 1,720 ms | 18 to 21 ms |
  | 3,000 | None | 94 to 121 ms | 144 to 148 ms |
  | 300 | Three | 304 to 420 ms | 16 to 20 ms |
  | 3,000 | Three | 435 to 654 ms | 156 to 177 ms |

- **First fix.** The store times both ways, starts with a sync of each file, and uses `syncfs` only while its last duration is below what the files would take. A busy volume therefore delays one commit, and not each.
- **Test.** `TestVolumeIsSyncedOnlyWhileThatIsFaster`. The original stall was not reproduced, so that it had this cause remains unproven.
- **Cost.** After one slow `syncfs`, a download keeps the way that was up to 1.6 times slower on a quiet disk.
- **Seen again after that fix**, once, at a load average of 300 with 3 GB of other programs' dirty pages. One member held 73% of the pieces and had finished only 47% of the files for two minutes, so a commit was stuck.

## Two causes, reproduced

A real member downloaded files of 10 kB to ext4 on a loop device, which nbdkit limited to 50 MB/s and 1 ms for each write. Seconds until it was complete, one figure for each run:

| Beside | Before | Never `syncfs` | `syncfs` with a timeout | Now |
|---|---|---|---|---|
| 6,000 files; nothing | 4.0 | 4.8 | 2.7 | |
| 6,000 files; 1 GB of another program's dirty pages | 22.6, 25.4, 23.0 | 4.9 | 23.6 | **5.2, 5.0, 5.2** |
| 2,000 files; a program that keeps writing and syncing 10 MB | 22.1 | | | 22.9 |
| The same with 40 descriptors, as in the test that stalled | 28.3 | | | **13.1, 12.6, 13.5** |
| 60,000 files on the machine's own disk; nothing | 6.0, 9.3 | 9.1 | | |

1. **The first `syncfs` wrote everybody's dirty pages:** 21 s for that gigabyte. The machine of the stalls keeps dirty pages for 10 minutes.
2. **The sync of each file waited for the drive's queue.** The first large commit always took that way. Beside a writer of 200 MB at a time, its 1,969 files took 128 s. With 40 descriptors only two calls run at once.

So neither way is always right, and the duration of an earlier commit predicts neither.

- **Fix.** A commit reads the machine's dirty bytes from `/proc/meminfo`. It begins with `syncfs` only if they are at most 64 KiB for each of its files. While it syncs the files, it changes to `syncfs`
  once the remaining calls would take 2 s longer than those bytes at 50 MB/s.
- **Wrong guess:** that a timeout would do. The abandoned call goes on writing, and the files' syncs wait behind it. It would also delay an exit.
- **Also tried.** 64 concurrent calls instead of 8 took 17.1 s in the third row, but need descriptors that the fourth lacks, and 32 gained nothing on a quiet disk (10.4 s for the last row).
- **Tests.** `TestVolumeIsSyncedOnlyWhileThatIsFaster` has cases with dirty pages, and `TestCommitChangesToTheVolumeOnlyIfItsFilesWouldTakeLonger` the second cause.
- **Cost.** Only root can read the dirty bytes of one volume, so those of all count. They were 1.4 GB in the third row, which is why nothing changed there. Such a machine syncs each file even if the member's volume is quiet, which takes up to 1.5 times as long for tiny files.
- **Left.** Beside the writer of 200 MB every sync takes seconds, and no build was complete after 45 s. `TestKnownIssueSmallFilesWaitForABusyDriveAtEachSync` simulates 4 s for each, and takes 52 s. That is 13 rounds, whatever the number of files: three that measure the drive,
  one for the data, two for the record, two for the written list, two for the stamps, one for the directories and two for the marker of completion. Some could be merged, but most order one write before another, so it was left. The original stalls left no stacks, so which cause they had is unknown.
