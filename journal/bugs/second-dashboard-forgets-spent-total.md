# A second dashboard showed 61.7 kB of a spent total of 40 MB

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Once the first server had stopped, only the second's own bytes were left, and its alert was a timeout. Before that its table had the first server's bytes and members twice.
- **Cause.** Under a total it kept no count of a silent server. The coordinator of `serve` states its origin's figures, which were shown as its own.
- **Fix.** It stores the first origin's last count, and says that a missing lease may mean a spent total. Such a coordinator's row has only its own members.
- **Tests.** `TestSecondDashboardKeepsTheFirstOriginsCount`
- **Cost.** The count is that of the last poll. A server that may send nothing cannot say that the total is spent, so the alert names both causes.
