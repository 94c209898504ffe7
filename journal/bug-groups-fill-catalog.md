# Groups left no room for revocations

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** With three groups of a random half of 120,000 members, revoking 12,000 exceeded the catalog's 60 KiB.
- **Cause.** Groups could use all of the catalog.
- **Fix.** `group` refuses an addition that leaves less than 1.4 bits for each of up to 250,000 members. A better encoding cannot help, since three such groups and any subset need 60 kB, and members of earlier releases refuse a larger catalog. Takedowns and invitations are not refused for that room; a revocation that then does not fit says how to make some.
- **Cost.** 120,000 members can have two groups of a random half, where three fitted.
- **Test.** `TestGroupsLeaveRoomForRevocations`
