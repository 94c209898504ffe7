# A member with an edited film stayed complete on the dashboard

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** After three edits `verify` failed, and the dashboard said complete.
- **Cause and fix.** See [the account](missing-output-stays-complete.md).
- **Test.** `TestMemberIsCompleteOnlyIfItsLatestReportHasEveryFile`
