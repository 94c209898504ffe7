# A replaced invitation stayed on a takedown's unconfirmed list

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** The only computer continued with a replacement invitation and deleted the film. The dashboard counted 1 of 2 as confirmed, and exported the old number.
- **Cause.** The list had every member number that had ever joined, and no report linked the new number to the files of the old.
- **Fix.** Each report has a hash of the boot ID and of the unique mount ID and file ID of both directories. The kernel supplies those, so no copy or image keeps them.
  If another member reports the hash of a revoked member's last report, its confirmations count for both from then on. That costs 11 bytes in a report.
- **Open.** Only Linux 6.8 and later has such a mount ID, and it changes at a reboot or a new mount between the two invitations.
  The old number then stays listed, since a false confirmation is worse than a missing one: `TestKnownIssueReplacedInvitationStaysUnconfirmed`.
- **Tried and undone.** A random ID of the state directory in each report. Hard links, a moved `.pollen` and a disk image keep that ID,
  so [a copy confirmed for an original](linked-copy-confirms-takedown.md) that still had the film. No stored ID can tell a disk image from its original.
- **Rejected.** Dropping every replaced number, which would confirm for a computer that still has the film.
- **Tests.** `TestReplacementConfirmsOnlyFromTheSameLocation`, `TestLocationIDDependsOnTheBootAndBothDirectories`
