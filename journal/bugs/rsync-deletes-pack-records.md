# The runbook's rsync deleted pack records after a recovery

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** A healthy second server no longer served a pack after its next restart.
- **Cause.** `rsync --delete` from a restored backup removed the records that were newer than the backup.
- **Fix.** The command protects `packs/*.pack`, and the recovery first copies those records back.
- **Test.** No program changed. The tester's script passes with either command alone.
