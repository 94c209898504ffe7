# A replaced invitation counted twice for a key

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** One of two members had the key, and the count was 2.
- **Cause.** The count included revoked members.
- **Fix.** It leaves them out.
- **Test.** `TestKeyCountLeavesOutRevokedMembersAndOtherEmbargoes`
