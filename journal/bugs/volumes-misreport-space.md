# Volumes whose free space is not what they report

A model that wrote none of the code ran the real program on volumes that households have. The store took `statfs` for the truth, and it was wrong in three ways.

| Volume | Symptom | Fix |
|---|---|---|
| No capacity at all: ramfs, FUSE drivers without `statfs` | 0 free bytes, so nothing was downloaded | 0 of 0 blocks is `disk.UnknownSpace`. The page says that the drive does not tell |
| A quota: a Btrfs share of a NAS | Each second the store resumed, fetched pieces, failed and discarded them. 30 samples had 10 times "paused" and 20 times "downloading" | After a failed write that the volume does not explain, a probe of up to 4 MiB must succeed first. It is tried every 5 s, and deletes reclaimable files if it fails |
| Clusters of 128 KiB: exFAT above 32 GB | It asked for 5.8 MB where 600 subtitles needed 33 | The requirement rounds each unfinished file up |

**The cluster size.** The block size of `statfs` is the obvious source, but NFS reports its transfer size there and ZFS its record size. 6,000 files of 1 MiB blocks would ask for 3 GB too much, and
pause a download that fits. The unit is therefore measured, as the space of the output directory's marker, and `statfs` only bounds it.

**The quota.** Holding the status at "paused" until a write succeeds would have hidden the alternation, but each attempt would still cost the partners or the origin pieces.
On a copy-on-write volume even the status file cannot be overwritten, so a running member read as "stopped". The first fix emptied the file, which already meant a full disk. That passed once, and in the next run 25 of 30 samples said "stopped": under a Btrfs quota a truncation can fail too. The member now holds a second lock instead, which needs no write.

**Leases.** `verify` failed on an intact film that a file server had leased. Files are opened with `O_NONBLOCK` to save four system calls, and the comment said that the flag has no effect on regular files.
`open(2)` names this one exception. The open is now repeated without the flag.

**Tests.** `TestVolumeWithoutCapacityIsNotFull`, `TestPauseForAQuotaLastsUntilItIsRaised`, `TestStatusNamesAFullDiskThatRefusesOverwrites`, `TestRequiredSpaceCountsWholeClusters`, `TestOpenWaitsForALease`.
