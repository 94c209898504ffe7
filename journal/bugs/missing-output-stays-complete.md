# The dashboard kept a member complete that had lost its files

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A member whose output directory was deleted was complete, 100% and "on track".
- **Cause.** One field stood for both holding every file now and having finished on time. It was withdrawn only in some states, and then shown whatever the member reported.
- **Fix.** The status follows the latest report. The time of the first completion, and since when the files are lacking, are separate facts that decide only the verdict at the deadline. A complete member stays so only while it starts, or checks files that it still has.
- **Cost.** Two more keys in the dashboard's file.
- **Tests.** `TestMemberIsCompleteOnlyIfItsLatestReportHasEveryFile`, `TestMemberThatLostItsFilesBeforeTheDeadlineMissesIt`, `TestRecordsOfTheEarlierReleaseKeepCompletionsAndConfirmations`
