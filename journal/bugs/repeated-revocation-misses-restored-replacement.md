# A repeated revocation missed a replacement

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** An address was replaced and then revoked after the backup. The operator repeated the revocation, and `invite` on the mailed CSV then gave the address its valid replacement back.
- **Cause.** The revocation covered the numbers that the roster had at that moment.
- **Fix.** After a recovery, `revoke` and `replace` by address record the address. `invite` revokes a restored member of it, which a lost catalog issued before that command. `revoke` and `group --remove` say how many valid members have no name.
- **Fix without the CSV.** The catalog has the number, the device number and a hash of the address of each replacement and added device, sealed because every member reads it. `recover` restores the labels whose address the roster has. A link to the predecessor's number was rejected: after a change of address it would give the invitation to the former owner.
- **Cost.** Up to about 8 KiB of the catalog, which a full one omits first. `address` signs a catalog if it removes such a record.
- **Still open** without the CSV: all but the last 500 such invitations, those of an earlier release or of a catalog that no server has, and those whose address is new or has changed since the backup. Revoking every unlabelled member would exclude people who were merely invited since the backup.
- **Why no record closes it.** Replacing 120,000 addresses in different orders gives 120,000! assignments of numbers, which take about 230 kB to tell apart. A catalog has 60 KiB, so some orders leave the same backup and catalog, and need different revocations. A catalog that reached no node leaves nothing at all.
- **Tests.** `TestRevokedAddressLosesAReplacementThatIsRestoredLater`, `TestAddressSelectsInvitationsIssuedSinceTheBackup`, `TestSecondRecoveryRevokesTheReplacementOfARevokedAddress`, `TestRecoveryGivesNoReplacementToAFormerAddress`, `TestAddressesSelectEveryReplacementSinceTheBackup`. [The change log](../operator-state.md) has since replaced the sealed records, and their limit
