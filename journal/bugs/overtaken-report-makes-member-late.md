# An older report overtook a completion

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** About 1 of 1,000 members stayed "downloading" after it had finished, and was late if it then crashed.
- **Cause.** A request for candidates carries a report that was built earlier, and the coordinator kept the last to arrive. The member also took its state and the report's number in two steps.
- **Fix.** The member numbers its reports under one lock, and the coordinator ignores a lower number.
- **Tests.** `TestOlderReportDoesNotReplaceANewerOne`
- **Cost.** None.
