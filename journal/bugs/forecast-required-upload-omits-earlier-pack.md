# The required upload omitted earlier packs

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** With 120% of the stated upload, nobody finished the second pack.
- **Cause.** It was the pack's own size over its deadline.
- **Fix.** It includes the earlier packs of any of its members.
- **Test.** `TestEarlierPackTakesBudgetAndUpload`
