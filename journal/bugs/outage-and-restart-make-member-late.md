# A restart after an outage made a punctual member late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Cause.** A stated finish time was raised to the time of the previous report, also if that only said "starting".
- **Fix.** Only a report that lacked pieces bounds it.
- **Test.** `TestStartingReportDoesNotPostponeAStatedCompletion`
