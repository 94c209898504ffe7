# A takedown signed an interrupted correction without covering it

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** `publish` was killed after its checkpoint. `takedown` of the film then completed that publication, and members kept the new cut.
- **Cause.** The plan came from the catalog file, and the signature from the checkpoint.
- **Fix.** A command adds the checkpoint before it plans; see [the lock](invite-undoes-apply.md).
- **Test.** `TestTakedownCoversAnInterruptedCorrection`
