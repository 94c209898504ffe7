# The stored audience of a deadline gave wrong verdicts

- **Found by** a model that tested the reports and wrote none of the code.
- **Symptom.** After [the audience was stored](membership-change-reverses-verdict.md), a restore, or a late correction during an outage, hid invitations from before the deadline. A late `replace` made a punctual member miss the target.
- **Cause.** The dashboard ignored every catalog that was written after the deadline, and every report of a later member number.
- **Fix.** The catalog states when its members last changed. If that precedes the deadline, the dashboard adopts them. A replacement's punctual completion counts for a predecessor that has not reported since the deadline.
- **Cost.** 7 bytes in the catalog. A replacement counts only if the dashboard's operator directory records it.
- **Tests.** `TestLateCatalogSuppliesTheMembersOfTheDeadline`, `TestOnlyAChangeOfMembersSetsMemberChangeTime`, `TestLateReplacementReportsTheCompletionOfItsPredecessor`
