# An edit was overwritten while a correction was applied

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The member saved a file while a correction renamed or withdrew it. The edit was overwritten or hidden.
- **Cause.** The handover hashed all files and then moved them, without a second look. Removals, takedowns, repairs and `delete-copies` had the same order.
- **Fix.** Each check returns the metadata from before its hash, and only `fileio.CheckedFile` acts on it ([checked files](../checked-files.md)).
- **Test.** `TestEditAtAnyDiskCallIsKept`: all 24 cases failed before.
- **Cost.** One `lstat` for each deleted file, and two for each hidden one.
