# The forecast gave each pack the whole budget

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Two packs of 30 MB were both at 100% with 40 MB of budget.
- **Cause.** An earlier pack delayed the members, but not the origin.
- **Fix.** A first copy follows the earlier ones, and no member finishes a pack before its first copy is out.
- **Test.** `TestEarlierPackTakesBudgetAndUpload`
