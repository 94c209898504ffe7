# A replaced invitation split the history of one directory

- **Found by** a sweep of `TestVerdictIsExactWithoutFaults` (simulated), in seeds 2019, 3002, 3096, 3244, 3319, 3509 and 3959. Seed 6454, with faults, then showed a loss that only the new invitation reported.
- **Symptom.** In seed 3244 a member finished, was replaced, deleted a file for a takedown that was then cancelled, and was still "on time" without it. In the others the member was unknown.
- **Cause.** Each invitation was judged alone, and the best outcome counted. The first one's history ended at its revocation, so it never showed a later loss or a later check of its lack. A completion in its last report got no receipt.
- **Fix.** Each period names the invitation that had the directory before, and the new one continues a lack. The dashboard joins the two histories. The last report of a session from before the revocation gets its receipt.
- **Rejected.** The report's location ID, which already links takedown confirmations: it changes with every boot.
- **Cost.** An optional field in the periods of a member that has changed its invitation.
- **Tests.** The rows "is replaced" of `TestOutcomeNeedsEvidence`, `TestPeriodsNameTheInvitationThatHadTheDirectoryBefore`, `TestAnotherInvitationContinuesALackWithoutItsReceipt`, `TestRevokedMemberHasExitedOnlyAfterItsLastReport`
