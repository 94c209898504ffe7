# `invite` undid a concurrent `apply`

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** `apply` lowered the budget and set a total while `invite` was running. Both succeeded, and the servers then sent at the former budget, without a total.
- **Cause.** A command read `pollen.toml` and the catalog, asked the servers, and only then locked the directory, once for each write. Every signature includes the settings, so `invite` signed its stale copy of them.
- **Fix.** `OpenLocked` locks before the first read, and the command keeps the lock until it ends. After asking the servers it adds the checkpoint, so it also plans with a change that a killed command had signed. Rereading the settings under each short lock would have closed only this case, and not the plans and checks that span two locks. A member list is read before the lock, so that a slow pipe does not hold it. `lookup`, the lists and `release --yes` sign nothing and take no lock.
- **Cost.** Commands exclude each other while they wait for a silent server or write to a full pipe. A second command now waits for up to 10 s before it gives up.
- **Test.** `TestCommandNeverUndoesAConcurrentApply`
