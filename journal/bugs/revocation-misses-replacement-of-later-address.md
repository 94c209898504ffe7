# A revocation missed the replacement of an address that the backup lacked

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** An address was invited and replaced after the backup. After `recover`, `invite` on the first mailed CSV and `revoke`, the replacement still downloaded.
- **Cause.** Only `recover` read [the catalog's sealed labels](repeated-revocation-misses-restored-replacement.md), before the roster had the address that their hashes refer to.
- **Fix.** `invite` reads them too whenever it restores a label. An address that the backup lacks still needs one CSV that was mailed to it.
- **Test.** `TestInviteRestoresTheReplacementOfAnAddressThatTheBackupLacks`
