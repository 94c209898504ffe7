# A member with every file was late after it lost its state

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The pack was queued behind another at the deadline, so its files were not imported yet.
- **Cause.** A pack without its file table counted as lacking.
- **Fix.** It counts so only if its directory has no visible file. The first import begins no period.
- **Tests.** `TestLackIsObservedOnlyOnceTheFilesAreKnown`
- **Cost.** With any own file in that directory, a member is unknown until it has the table.
