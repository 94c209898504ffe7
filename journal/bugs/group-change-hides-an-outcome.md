# A change of a group hid a member's outcome

- **Found by** a model that checked a record of real requests and wrote none of the code, and by seed 3434 of the history with two dashboards.
- **Symptom.** A member that left a group after its pack's deadline still counted for the verdict, but was missing from the table, the export and the list of the late.
  One that joined before the deadline and left after it, both while the dashboard was cut off, did not count at all.
- **Cause.** The lists had only the present group. The verdict had only the groups of the two catalogs around the deadline.
- **Fix.** The lists and the causes include whoever has an outcome. The terms record everybody that the pack may ever have been for, as takedowns do from the change log, and whoever that gains between the two catalogs is unknown.
- **Cost.** An optional field in the dashboard's state. If the group changes while a dashboard is cut off across the deadline, members that are revoked meanwhile are unknown too.
- **Tests.** `TestMemberThatLeavesAGroupAfterTheDeadlineStaysInItsLists`, `TestMemberThatJoinsAndLeavesAGroupWhileTheServerIsCutOffIsUnknown`
