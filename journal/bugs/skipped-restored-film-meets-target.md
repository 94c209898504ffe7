# A skipped film counted as removed after its takedown was cancelled

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member that never had the film met the target.
- **Cause.** The member marked the removal before it recorded the cancellation. A report from before the store applied the cancellation named no takedown, and none followed.
- **Fix.** The mark follows the record, such a report names the recorded takedowns, and each change of the record causes a report.
- **A second trigger.** Fetching a removed film made up for skipping a restored one. After a cancellation, each of the first 100 omitted files must now be
  [in the record](removal-during-refetch-misses-target.md): `TestSkippedFilmDoesNotReplaceARemovedOne`, `TestRefetchOfTwoFilmsDoesNotReplaceASkippedOne`.
- **Tests.** `TestVerdictMatchesTheTrueStateInRandomHistories`, `TestReportNamesACancelledTakedownThatTheStoreStillApplies`
