# A change of members after the deadline reversed the verdict

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Revoking the member that lacked the pack turned "target missed" into "target met". A new invitation did the reverse.
- **Cause.** The verdict used the current audience.
- **Fix.** The dashboard stores each pack's audience as of its deadline. The catalog [dates its last change of members](bug-recovery-keeps-audience-of-backup.md); for an earlier release's, the time of its file decides.
- **Open.** If one outage has changes on both sides of the deadline, the audience from before the outage counts. The catalog of the deadline has been overwritten by then, and the last one dates only its last change, so a fix needs a dated record of the audience. Test: `TestKnownIssueOutageHidesAChangeOfMembersBeforeTheDeadline`.
- **Tests.** `TestChangeOfMembersAfterTheDeadlineKeepsTheVerdict`, `TestInvitationDuringAnOutageCountsIfItPrecedesTheDeadline`
