# A takedown missed a concurrent correction

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** `takedown` started just after `publish`. Both succeeded, and members kept the new cut.
- **Cause.** The plan came from the catalog as it was before the lock.
- **Fix.** The plan is made under [the lock](invite-undoes-apply.md) that lasts for the whole command.
- **Test.** `TestCommandNeverUndoesAConcurrentApply` for the lock, `TestTakedownCoversAnInterruptedCorrection` for the plan.
