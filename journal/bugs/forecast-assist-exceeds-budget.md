# The forecast's assist exceeded the budget

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Three packs with a high `assist_limit` were forecast to send 123% of the budget, so too many members finished.
- **Cause.** Each pack's assist got the whole budget after its first copy.
- **Fix.** It gets what earlier packs, first pieces and control traffic leave.
- **Test.** `TestAssistOfAllPacksStaysWithinTheBudget`
