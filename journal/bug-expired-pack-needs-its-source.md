# A pack that is taken down whole still needs its source (open)

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** Once the source files are deleted, `/readyz` fails, and `publish` refuses the empty directory.
- **Cause.** The origin also checks taken-down files. No fix was tried.
- **Expected failure.** `TestKnownIssueDeletedSourceOfAnExpiredPackCountsAsDamaged`
