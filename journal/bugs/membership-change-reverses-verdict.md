# A change of members after the deadline reversed the verdict

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Revoking the member that lacked the pack turned "target missed" into "target met". A new invitation did the reverse.
- **Cause.** The verdict used the current audience.
- **Fix.** The dashboard stores each pack's audience as of its deadline. The catalog [dates its last change of members](recovery-keeps-audience-of-backup.md); for an earlier release's, the time of its file decides.
- **An outage with changes on both sides of the deadline** still hid the earlier ones. The first change after a deadline now copies that deadline's audience into the catalog. The dashboard adopts it unless it knows a later one from before the deadline, as after a recovery.
- **One slow clock** dated a late change before the deadline. A command now takes the later of its clock and the servers', and the time at which the dashboard saw an audience follows the steps of its clock. If no server answers, the catalog and its file equal those of a punctual change: `TestKnownIssueSlowClockWithoutAServerPredatesAChangeOfMembers`.
- **Cost.** A copy of the revocations and the group for each such pack, until the first change of members 30 days after its deadline. A full catalog omits them.
- **Tests.** `TestChangeOfMembersAfterTheDeadlineKeepsTheVerdict`, `TestInvitationDuringAnOutageCountsIfItPrecedesTheDeadline`, `TestVerdictAfterAnOutageCountsTheMembersOfTheDeadline`,
  `TestChangeOfMembersIsDatedDespiteOneWrongClock`, `TestAudienceOfARestoredBackupDoesNotReplaceALaterOne`, `TestChangeOfMembersUnderASlowClockFollowsTheDeadline`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
