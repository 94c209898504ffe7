# The second dashboard lost half of the bill when the first origin stopped

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** Under a total it showed 3.35 MB of 6.67 MB.
- **Cause.** It took the larger of two sums. One lacked the silent origin, and the other had this server only as of its last lease.
- **Fix.** It keeps the first origin's own count, and adds that to the current counts of the others.
- **Tests.** `TestSecondDashboardKeepsTheFirstOriginsCount`
- **Cost.** None.
