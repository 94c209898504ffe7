# A second statement could not lower the count of assist

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `apply --spent 1GB`, corrected by `--spent 1GB --assist-spent 0B`, left assist off, and a named member at 71% at the deadline.
- **Cause.** A statement raised the first origin's count, and counts only rise, because servers merge them by their maximum.
- **Fix.** Counts hold only what was sent. Each statement has a time, under which the first origin records the sum of the counts when it first sees it. That baseline is merged like a count. A baseline in the catalog was rejected: it would be wrong whenever the first origin does not answer the command.
- **Cost.** One optional field in the catalog, which servers of 0.5.0 ignore, so upgrade them before the next statement. Statements of earlier releases apply as before.
- **Tests.** `TestEachStatementStartsTheCountOfAssistAgain`, `TestStatementOfAnEarlierReleaseStillRaisesTheCountOfAssist`
