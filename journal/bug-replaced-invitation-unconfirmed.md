# A replaced invitation stayed on a takedown's unconfirmed list

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** The only computer continued with a replacement invitation and deleted the film. The dashboard counted 1 of 2 as confirmed, and exported the old number.
- **Cause.** The list had every member number that had ever joined, and no report linked the new number to the files of the old.
- **Open.** The old number stays listed, since a false confirmation is worse than a missing one.
- **Tried and undone.** A random ID of the state directory in each report. Hard links, a moved `.pollen` and a disk image keep that ID,
  so [a copy confirmed for an original](bug-linked-copy-confirms-takedown.md) that still had the film. No stored ID can tell a disk image from its original.
- **Rejected.** Dropping every replaced number, which would confirm for a computer that still has the film.
- **Test.** `TestKnownIssueReplacedInvitationStaysUnconfirmed`
