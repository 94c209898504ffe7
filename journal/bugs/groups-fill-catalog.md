# Groups left no room for revocations

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** With three groups of a random half of 120,000 members, revoking 12,000 exceeded the catalog's 60 KiB.
- **Cause.** Groups could use all of the catalog.
- **First fix.** `group` reserved 1.4 bits for each member, in the belief that no encoding could help. A directory that already had three such groups could then not add one juror.
- **Fix.** DEFLATE's matches lengthen a random set by a quarter, so a set is also encoded with Huffman codes alone, which earlier releases read, and the shorter form is signed. `group` reserves 1.02 bits for each of up to 250,000 members. A revocation that does not fit first drops revoked members from the groups. Takedowns, invitations and additions of up to 100 members are not refused for that room; a revocation that still does not fit says how to make some.
- **Cost.** Each set is compressed twice. 120,000 members cannot have more than three groups of a random half.
- **Test.** `TestGroupsLeaveRoomForRevocations`
