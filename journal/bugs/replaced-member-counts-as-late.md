# A replaced member that had finished was late

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It finished 49 s early while it could not reach the coordinator, and was replaced before it had a receipt.
- **Cause.** A replaced invitation counted as stopped since its last report, and its later periods were dropped for the lack of receipts. A reset also counted as an exit.
- **Fix.** Only a last report or an orderly end of the connection is an exit. A revoked session stays open for 3 s, for that report alone. A report with a dropped period shows no exit.
- **Tests.** `TestRevokedMemberHasExitedOnlyAfterItsLastReport`, `TestOutcomeNeedsEvidence`. `TestOutcomeOfOneMember` expected "late" for a member that is replaced while it is cut off; it now has one case for each.
- **Cost.** A member that is cut off when it is replaced is unknown.
