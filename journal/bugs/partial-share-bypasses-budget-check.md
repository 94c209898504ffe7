# Partial shares bypassed the stream's budget check

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The origins' shares added up to 0.3. The stream was accepted, and every segment missed.
- **Cause.** The check used the whole budget.
- **Fix.** It uses the sum of the shares.
- **Cost.** None.
- **Test.** `TestBudgetOfAStreamIsTheOriginsShares`
