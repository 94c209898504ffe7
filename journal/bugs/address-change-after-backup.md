# A revocation missed a member whose address had changed

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** An address was changed after the backup. After `recover`, `invite` on the mailed CSV issued another number for the new address, and `revoke` left the real invitation valid.
- **Cause.** `invite` used a row's invitation only for a member without a label.
- **Fix.** It refuses a row whose invitation belongs to another address, and names `pollen address`. Relabelling by itself would be wrong for an outdated CSV, or for a row that was reused for another person. The checks and the restored labels are now one update, so a refusal writes nothing.
- **Test.** `TestInviteRefusesTheInvitationOfAnotherAddress`
