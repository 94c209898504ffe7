# A complete member on a network share could not register again

- **Found by** a model that tested members and wrote none of the code, with 6,000 files on a FUSE mount that delays each call by 5 ms.
- **Symptom.** After a restart of the server, five registrations timed out in 225 s, a takedown waited, and SIGTERM took 201 s.
- **Cause.** Every report of `complete` checked each file with one `lstat` after another, 35 s in all, inside the registration's timeout.
- **Fix.** Up to 16 batches of those calls run at once. A check that passes 1 s is abandoned, and for a minute reports rely on the store's own scans. The observation at the deadline, `pollen status` and `pollen verify` still wait.
- **Rejected by reasoning.** Reporting "verifying" after the timeout: such a member would never be complete. Building the report before the dial: the exit and every later report would still wait.
- **Test.** `TestReportDoesNotWaitForASlowDriveButAnInspectionDoes`
- **Cost.** On such a drive a deleted file can stay in reports until the next scan, as it does between two reports on any drive.
