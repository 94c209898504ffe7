# An image from before a raise of the budget exceeded the total

- **Found by** a model that tested the limits under disk faults and wrote none of the code.
- **Symptom.** An image was saved at 10 kB/s, 21 MB were sent at 4 MB/s, and the image was restored. The server sent 144% of the total.
- **Cause.** [The unknown period](restored-image-ignores-budget-flag.md) was charged once, at the image's budget.
- **Fix.** The account keeps its last 8 charged periods, and the catalog has the time of the last raise. A period is charged again if a raise from before its end arrives, or any raise after a recovery. Charging at every raise was rejected: it would stop a server that was merely off before its real pack was published.
- **Cost.** After a reboot and a recovery, a raise can need a new total.
- **Second trigger.** A raise that was undone, or followed by another after the restore, left no trace in the newest catalog. A restored `serve` counted under half of what it had sent (simulated).
  The catalog now has up to 8 former budgets with their times, also those of a joined branch, and a period is charged at the highest that overlaps it. Beyond 8, the neighbours with the closest rates are merged at the higher one,
  so the small changes of a budget in copies go first. Keeping only the highest budget ever was rejected: one fast rehearsal would make every later reboot cost a tenth of the total.
- **Cost of that.** Catalog key 19, at most 180 bytes, and only under a total. The rule compares the clocks of the operator and the server.
- **Tests.** `TestDowntimeCountsAtABudgetThatWasRaisedDuringIt`, `TestDowntimeCountsAtABudgetThatHasBeenReplaced`, `TestRestoredImageCountsARaiseOfTheBudgetThatWasUndone`, `TestJoinedBranchKeepsItsFormerBudget`, `TestHighestBudgetCoversEveryBudgetOfBothBranches`
