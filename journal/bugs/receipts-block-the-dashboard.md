# A takedown's receipts blocked the dashboard and the links to it

- **Found by** a model that ran [120,000 emulated members](../whole-audience.md) against real servers.
- **Symptom.** After a scheduled takedown, the dashboard had 1,140 of 120,000 confirmations at 25 s, and all at 54 s. Links to its coordinator stalled and were reset.
- **Cause.** Each confirmation begins a period with a signed receipt. The dashboard verified two signatures for each, the coordinator's credential and the receipt, under its one mutex and in the goroutine that reads the link. That was half of its processor time, on one core.
- **Fix.** A coordinator marks in its rows the receipts that it has signed in that session, and whose statement the member has not changed. The dashboard verifies only the others, and as before none that it has.
  A cache of credentials would have halved the time, and verifying outside the mutex would still take all four cores for 5 s.
- **Cost.** The optional field `Period.IsOwnReceipt`. A coordinator of 0.5.0 drops it, so no member can set it. A dashboard that has lost its state still verifies the receipts of earlier sessions.
- **Tests.** `TestRowMarksOnlyTheReceiptsThatItsCoordinatorHasSigned`, `TestOnlyAReceiptFromItsSignerNeedsNoVerification`
