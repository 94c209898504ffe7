# The original of a served copy confirmed a takedown

- **Found by** a model that tested the reports and wrote none of the code.
- **Symptom.** A copy of a new directory served and was lost. The original then counted 1 of 1 as confirmed, while an offline member had the film.
- **Cause.** The original keeps its [proof of a first start](restore-without-recovery-confirms-takedown.md) when a copy serves.
- **Fix.** A stated completion from before the dashboard's first start shows that it lacks reports, so it lists every invited member.
- **Regression**, found by reading the code. After a first start under a fast clock, any completion seemed to precede it, and members that never joined were listed for good. That time now follows the clock when it is set back: `TestFirstStartUnderAFastClockShowsNoLostReports`.
- **Open.** Until such a member reports, the dashboard cannot tell this from a true first start. Test: `TestKnownIssueOriginalOfAServedCopyOmitsOfflineMembers`.
- **Test.** `TestCompletionBeforeTheFirstStartShowsLostReports`
