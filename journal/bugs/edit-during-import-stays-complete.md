# A file that was edited during its import stayed "complete"

- **Found by** a model that tested the core and wrote none of the code. 9608cf5 has it too.
- **Symptom.** A member copied the pack into the output directory, and a tag was appended to a film while Pollen compared it. `status` said "complete", and `verify` failed.
- **Cause.** `finalizeFile` took the size and timestamps from after the comparison for those of the verified bytes. The rename of a download had the same, much shorter, interval.
- **Fix.** It compares them with those from before the verification. A file that differs is hashed again, so the edit is kept under an edited name and the film is repaired.
- **Cost.** One `lstat` for each imported file.
- **Test.** `TestEditWhileAFileIsFinalizedIsKeptAndRepaired`
