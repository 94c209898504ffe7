# A download of many small files stalls beside other programs' writes

- **Found by** `TestThousandsOfFilesUnderALowDescriptorLimit`, which passed its timeout of 2 minutes once, at a load average of 330 and with tasks waiting for the disk half of the time.
- **Symptom.** Both members' holdings stood still at the same time, at 64% and 44%. They held less than the origin's first copy and their swaps add up to, so the rest awaited a commit.
- **Likely cause, not proven.** A commit of 256 files [calls `syncfs`](../many-files.md), which also waits for every other program's writes. No stack was captured.
- **Measured.** The test takes 6.5 s. Beside three writers of 500 MB each it took 23 s under `strace`, and each `syncfs` 2 to 3 s. 20 runs, four at a time on 3 cores, showed no deadlock.
- **Open.** A sync of each file is slower on a quiet disk, and was not compared on a saturated one.
