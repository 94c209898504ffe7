# A cut-off dashboard left a holder off a takedown's list

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A guest joined a group, got its film and was removed while a server was cut off or paused. That dashboard showed "1 of 1 confirmed" with the film on the guest's disk.
- **Cause.** Skipped catalogs counted only at the start of a process.
- **Fix.** After any skip, the log's revisions show whether the group or the pack's audience changed. The first adds the group's exclusions and the newly revoked, and the second everybody. Treating every skip as an outage would list everybody once a shop runs.
- **Tests.** `TestTakedownListsTheAudienceOfSkippedCatalogs`, `TestTwoDashboardsAgreeWithTheDisksUnderPartitions`
- **Cost.** An empty record for each pack in the log. The list may have a member that was revoked during the skip without ever being in the group.
