# The remedy of a smaller pack promised what it did not give

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** "Reduce the pack to 24 GB" promised 100%, and gave 0%.
- **Cause.** The remedy kept a budget and an assist limit that are stated in copies.
- **Fix.** They shrink with the pack.
- **Test.** `TestSmallerPackLowersABudgetInCopies`
