# Five small faults of the dashboard's page

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The label "Deadline" was cut off, a long name pushed columns off the table, an alert covered the takedowns, every export was `members.csv`, and a hint named files of an earlier release.
- **Cause.** The chart began after the deadline, cells never wrapped, and every alert stayed in view.
- **Fix.** The chart includes the deadline, names wrap, only a failure of the page stays in view, an export is named by its filters, and the hint names `names.key`.
- **Tests.** `TestPageShowsOutcomesAfterALateCorrection`, `TestPageShowsTheAlertsOfEveryPack`, `TestEachExportHasItsOwnName`
- **Cost.** None.
