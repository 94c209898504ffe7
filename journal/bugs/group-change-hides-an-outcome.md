# A change of a group hid a member's outcome

- **Found by** a model that checked a record of real requests and wrote none of the code, and by seed 3434 of the history with two dashboards.
- **Symptom.** A member that left a group after its pack's deadline still counted for the verdict, but was missing from the table, the export and the list of the late.
  One that joined before the deadline and left after it, both while the dashboard was cut off, did not count at all.
- **Cause.** The lists had only the present group. The verdict had only the groups of the two catalogs around the deadline.
- **Fix.** The lists and the causes include whoever has an outcome. The terms record everybody that the pack may ever have been for, as takedowns do from the change log, and they are unknown if the group has changed in a skipped catalog.
  Counting only those that were new to that record missed seed 6572, in which a former member joined again.
- **Cost.** Two optional fields in the dashboard's state. If the group changes while a dashboard is cut off across the deadline and skips a catalog, all its former members, and whoever is revoked meanwhile, count as unknown.
- **Tests.** `TestMemberThatLeavesAGroupAfterTheDeadlineStaysInItsLists`, `TestMemberThatJoinsAndLeavesAGroupWhileTheServerIsCutOffIsUnknown`
