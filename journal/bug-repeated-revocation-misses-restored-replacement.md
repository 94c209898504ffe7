# A repeated revocation missed a replacement

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** An address was replaced and then revoked after the backup. The operator repeated the revocation, and `invite` on the mailed CSV then gave the address its valid replacement back.
- **Cause.** The revocation covered the numbers that the roster had at that moment.
- **Fix.** After a recovery, `revoke` and `replace` by address record the address. `invite` revokes a restored member of it, which a lost catalog issued before that command. Without the CSV nothing links a number to its address: the catalog has no labels, since every member reads it. `revoke` and `group --remove` then say how many valid members have no name.
- **Still open** without the CSV. Revoking every unlabelled member would exclude people who were merely invited since the backup. A fix would need the catalog to link each replacement and added device to an earlier number, which competes with revocations for its size. It was not built.
- **Test.** `TestRevokedAddressLosesAReplacementThatIsRestoredLater`, `TestKnownIssueAddressMissesAReplacementWithoutALabel`
