# A second dashboard omitted what a lost server had sent

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After the second server was set up again under a total, its dashboard showed 11 MB and the first 21 MB.
- **Cause.** It summed only the own counts of the servers that answered.
- **Fix.** It also takes the counts that they have of others, and the first origin's sum.
- **Tests.** `TestSecondDashboardKeepsTheFirstOriginsCount`
- **Cost.** None.
