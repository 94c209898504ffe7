# Reverting the edit of a killed `apply` had no effect

A model that tested 0.5.0 and wrote none of the code found it. The budget stayed at the raised value, and `pollen.toml` was overwritten.

**Cause:** `settings.base` was written after the entry, so the restored text counted as unedited.

**Fix:** `settings.pending` names the entry and its text beforehand, and counts as the base exactly if the log has that entry. Comparing texts alone would go wrong once another machine has signed a third one.

**Test:** `TestRevertedEditOfAnInterruptedCommandIsSigned`.

**Cost:** One more small file, written only for an edit.
