# A member that had the film was missing from the unconfirmed list

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** It had completed through the second server while `serve` was down, and that coordinator had restarted.
- **Cause.** A coordinator kept reports only in memory, and the list had only members with a report.
- **Fix.** A coordinator's stored device records tell the dashboard who has joined. After a recovery, or if the dashboard's file was damaged, the list has every invited member that has not confirmed.
- **Cost.** In those two cases it also names members that never joined.
- **Tests.** `TestObserverLearnsOfAMemberWhoseReportsARestartHasLost`, `TestUnconfirmedListOmitsNobodyWhoseReportsMayBeLost`
