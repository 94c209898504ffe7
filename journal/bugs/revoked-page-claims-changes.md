# After a revocation the page claimed moves and removals

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** It said "Saved in" an empty directory, and a Remove took effect only with a replacement invitation.
- **Cause.** It stored requests that no running peer would carry out.
- **Fix.** It refuses them, and names the file manager.
- **Test.** `TestPageKeepsPartialFilesForAReplacementInvitation`, `TestRevokedPageRefusesAMoveAndARemoval`
