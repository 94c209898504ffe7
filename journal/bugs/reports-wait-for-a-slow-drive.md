# A complete member on a network share could not register again

- **Found by** a model that tested members and wrote none of the code, with 6,000 files on a FUSE mount that delays each call by 5 ms.
- **Symptom.** After a restart of the server, five registrations timed out in 225 s, a takedown waited, and SIGTERM took 201 s.
- **Cause.** Every report of `complete` checked each file with one `lstat` after another, 35 s in all, inside the registration's timeout.
- **Fix.** Up to 16 batches of those calls run at once. A check that passes 1 s is abandoned, and for a minute reports rely on the store's last scan, and each requests another. The observation at the deadline, the exit of `--exit-on-complete` (which a tester found missing), `pollen status` and `pollen verify` still wait.
- **Rejected by reasoning.** Reporting "verifying" after the timeout: such a member would never be complete. Building the report before the dial: the exit and every later report would still wait.
- **The takedown still took over 150 s.** A stack showed the check of free space, which asked for the allocation of each finished file in turn. It now takes their sizes from the table, and a scan uses all of the store's workers, however few cores there are. A second stack showed the scrub, whose 8 MiB were all 6,000 files. A batch now ends after 5 s.
- **Tests.** `TestReportDoesNotWaitForASlowDriveButAnInspectionDoes`, `TestSpaceCheckMakesNoCallForAFinishedFile`, `TestScrubOfASlowDriveYieldsToOtherWork`
- **Cost.** On such a drive a deleted file can stay in reports until the next scan, as it does between two reports on any drive (`TestKnownIssueReportOnASlowDrivePrecedesItsScan`). A drive that reads under 1.7 MB/s is scrubbed more slowly.
