# After a recovery, a mailed list revoked a sale for a refund that had preceded it

- **Found by** a model that tested [the fix of unmatched refunds](export-misses-refund-of-missing-sale.md) and wrote none of the code. That fix had copied the comparison from exclusions, so a lost readmission had the same fault before.
- **Symptom.** An order was cancelled before the backup. Its buyer paid after a reboot, and that sale was lost with every copy of the log. `invite` on the mailed CSV then revoked the ticket.
- **Cause.** The sale and the refund were ordered by the indexes of their ranges of member numbers, and an unknown range is inserted before all but the first.
- **Fix.** A recovery records the range that it starts. An exclusion covers a mailed invitation only if it has followed the first recovery, and an unmatched refund only if it has followed the last. Between two recoveries the order is unknown: a revocation then holds, and a refund is left to the next export.
- **Test.** `TestRefundInTheBackupSparesALaterMailedSale`
- **Cost.** An empty record for each recovery. In a log that an earlier release has recovered, exclusions are ordered as before.
