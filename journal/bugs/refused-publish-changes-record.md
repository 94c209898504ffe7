# A refused `publish` redirected the origin

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** A `publish` from a copy of the files was refused. When the copy was deleted, the origin could no longer serve the pack.
- **Cause.** The pack record, which has the source directory, was written before the last checks.
- **Fix.** `signCatalog` makes every check and signs in memory. The embargo keys, the record and the catalog are written after it.
- **Test.** `TestRefusedPublicationKeepsThePackRecord`
