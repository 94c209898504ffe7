# A replaced origin adopts its replacement's name (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** At `apply`, the new machine's name still led to the old one, which took that entry. Once the new machine had its record and ran, the two sent 196% of the budget.
- **Cause.** The old origin receives its own probe, and its rename is final. Its answer at the removed address then counts as a confirmation.
- **Why it is open.** It was found too late for a tested fix. The answer could state the address that the process uses.
- **Expected failure.** `scripts/known_issues/wildcard_name_doubles_budget.py`
