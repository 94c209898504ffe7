# A revoked member exited without applying a takedown

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A member that was offline for a takedown and its own revocation kept the film.
- **Cause.** One catalog brought both, and the revocation was handled first.
- **Fix.** It deletes the files before it exits. It cannot report that, so it stays unconfirmed, and it learns of no later takedown.
- **Cost.** The exit waits for the deletion.
- **Test.** `TestRevokedMemberAppliesATakedownBeforeItExits`
