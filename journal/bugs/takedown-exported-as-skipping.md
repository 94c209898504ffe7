# A takedown was shown as the member's choice

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** Members had the cause "skips files", and the verdict was "behind".
- **Cause.** The report counted taken-down files as skipped.
- **Fix.** It counts them apart. A member that lacks only those has the status "files taken down", and has finished.
- **Tests.** `TestTakedownIsNotTheMembersChoice`, `TestTakenDownFilesAreNotReportedAsSkipped`
