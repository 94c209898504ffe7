# A skipped film counted as removed after its takedown was cancelled

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member that never had the film met the target.
- **Cause.** The member marked the removal before it recorded the cancellation. A report from before the store applied the cancellation named no takedown, and none followed.
- **Fix.** The mark follows the record, such a report names the recorded takedowns, and each change of the record causes a report.
- **Open.** The record counts files and does not name them, so fetching a removed film makes up for skipping a restored one: `TestKnownIssueSkippedFilmReplacesARemovedOne`. A fix needs the skipped files from the store, and was not tried.
- **Tests.** `TestVerdictMatchesTheTrueStateInRandomHistories`, `TestReportNamesACancelledTakedownThatTheStoreStillApplies`
