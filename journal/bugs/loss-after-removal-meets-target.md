# After a Remove, no loss withdrew a completion

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member removed one film and then lost all others. It counted as "removed files", and the target as met.
- **Cause.** Both the member and the dashboard took any later download for that of the removed files.
- **Fix.** The member records how many files it kept, and fewer are a loss. The dashboard follows its report.
- **Cost.** A member that loses a file while it fetches removed ones counts again only when it has both. One of an earlier release keeps the bug.
- **Test.** `TestVerdictMatchesTheTrueStateInRandomHistories` compares the verdict with the true state after random losses, removals, takedowns, cancellations, outages and moved deadlines. It has a wrong clock only without outages, and no clock step, correction or scheduled takedown.
