# After a recovery, a mailed list revoked an invitation for a change that had preceded it (partly open)

- **Found by** a model that tested [a withdrawn fix](export-misses-refund-of-missing-sale.md), which had copied this comparison, and wrote none of the code.
- **Symptom.** An address was revoked or replaced before the backup. It got a new invitation after a reboot, which was lost with every copy of the log. `invite` on the mailed CSV then revoked that invitation.
- **Cause.** The two were ordered by the indexes of their ranges of member numbers, and an unknown range is inserted before all but the first.
- **Fix.** A recovery records the range that it starts, and an exclusion covers a mailed invitation only if it has followed the first recovery.
- **Still open.** For an exclusion between two recoveries the order is unknown, and it still covers the invitation. Counting only from the last recovery would let a repeated `recover`, which the command itself advises, make a revocation miss a mailed invitation.
- **Test.** `TestRevocationInTheBackupSparesALaterMailedReadmission`, `TestKnownIssueRevocationBetweenTwoRecoveriesCoversALaterMailedInvitation`
- **Cost.** An empty record for each recovery. In a log that an earlier release has recovered, exclusions are ordered as before.
