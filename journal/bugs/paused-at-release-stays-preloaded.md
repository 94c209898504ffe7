# A member that paused at a release stayed preloaded

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** Its own file was at the premiere's path. It had no cause and was not exported.
- **Cause and fix.** See [the account](missing-output-stays-complete.md).
- **Test.** `TestMemberIsCompleteOnlyIfItsLatestReportHasEveryFile`
