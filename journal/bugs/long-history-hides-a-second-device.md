# After 32 starts a ledger did not notice the member's other device

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A desktop that had started 33 times took the laptop's swaps for its own, recorded no loss, and reached a balance of 4.
- **Cause.** Any position up to the last pruned counter passed for one of the ledger's own, but every ledger counted from 1. A second use of the same list recorded a false loss when the last change was pruned.
- **Fix.** The counter's high bits name the ledger. A copy shares those, so the ledger also keeps 2,048 earlier processes for its own checks.
- **Cost.** About 6 more bytes for each position, and an optional entry in the file, which 0.5.0 ignores.
- **Tests.** `TestLongHistoryHidesNoOtherDevice`, `TestPrunedRunsOfAnEarlierReleaseAreNoLoss`, `TestAlternatingDeviceHistories`. [The design](../two-devices.md) has the options.
