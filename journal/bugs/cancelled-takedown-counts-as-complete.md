# After a cancelled takedown, a member without the film had completed

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** With 14% at the deadline, the target was met.
- **Cause.** See [the account](loss-after-takedown-stays-completed.md).
- **Fix.** A cancellation also ends such completions of offline members.
- **Regression.** At first it did so [in every pack](cancellation-withdraws-other-pack.md).
- **Test.** `TestCancelledTakedownWithdrawsAnOfflineMembersCompletion`
