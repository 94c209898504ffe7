# `invite` cannot read a large CSV that it printed (open)

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** The CSV for over about 900,000 members exceeds 256 MiB, so `invite` refuses it when a recovery needs it. The real program printed 282 MB for 1,000,000 members, and refused that file.
- **Cause.** `maxMemberListSize` leaves no room for an invitation in each of 2,000,000 rows. It also bounds the memory of parsing, since the list is read whole. No fix was tried.
- **Expected failure.** `TestKnownIssueMailMergeExceedsTheMemberListLimit` extrapolates from one printed row.
