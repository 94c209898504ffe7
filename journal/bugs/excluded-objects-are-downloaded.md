# Excluded objects filled the disk or refused the pack

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With `exclude = ["/Masters"]`, `publish` downloaded that prefix, and refused two names there that differ only in letter case.
- **Cause.** The patterns applied only to the finished copy.
- **Fix.** They and the system names apply to the listing. An empty directory stands for each omitted entry, so the report and the warning about unused patterns come from the same scan as for a local source.
- **Test.** `TestOmittedObjectsAreReportedAndNotDownloaded`
- **Cost.** None.
