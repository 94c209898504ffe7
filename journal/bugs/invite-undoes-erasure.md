# `invite` readmitted an address that had just been erased

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** A member was revoked and erased while `invite` ran. Every command succeeded, and the address had a new invitation.
- **Cause.** The check for erased addresses ran before the lock.
- **Fix.** It runs under [the lock](invite-undoes-apply.md) that lasts for the whole command.
- **Test.** `TestCommandNeverUndoesAConcurrentApply` shows that nothing can sign between a command's first read and its signature.
