# On macOS a ledger on FAT or exFAT always counted as a copy

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Not observed; it follows from reports of other projects. After a power loss such a member would count as having lost its ledger.
- **Cause.** The ledger stores the inode number of its still empty file, and those volumes change it with the first data.
- **Fix.** There the ID is the birth time, as on Linux.
- **Test.** `TestDarwinFileIDOutlastsTheFirstWrite` covers the format only. Nothing ran on macOS.
- **Cost.** A copy on such a volume that keeps the birth time is not recognized.
