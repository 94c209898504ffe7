# An image from before a raise of the budget exceeded the total

- **Found by** a model that tested the limits under disk faults and wrote none of the code.
- **Symptom.** An image was saved at 10 kB/s, 21 MB were sent at 4 MB/s, and the image was restored. The server sent 144% of the total.
- **Cause.** [The unknown period](restored-image-ignores-budget-flag.md) was charged once, at the image's budget.
- **Fix.** The account keeps its last 8 charged periods, and the catalog has the time of the last raise. A period is charged again if a raise from before its end arrives, or any raise after a recovery. Charging at every raise was rejected: it would stop a server that was merely off before its real pack was published.
- **Cost.** After a reboot and a recovery, a raise can need a new total.
- **Limit.** A raise that was also undone within the period leaves no trace. The rule compares the clocks of the operator and the server.
- **Tests.** `TestDowntimeCountsAtABudgetThatWasRaisedDuringIt`, `TestCatalogHasTheTimeOfARaiseOfTheBudgetUnderATotal`
- **Still open.** In the simulation a restored `serve` counts under half of what it has sent, and carries on: `TestKnownIssueRestoredImageMissesARaiseOfTheBudgetThatWasUndone`. It stops if the budget stays raised, or if the lease of a separate coordinator reveals the restore.
  No fix was tried. The signed catalog would need the highest former budget and the time at which it ended, also across merges and recoveries.
