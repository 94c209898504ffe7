# A restore turned "target missed" into "target met"

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Nobody had the pack at its deadline, and a member fetched a later correction. After a restore from a backup, the target was met.
- **Cause.** Only the dashboard's state, which no backup has, named the version of the deadline. Without it every completion counted.
- **Fix.** The dashboard [finds that version in the pack records](correction-after-outage-freezes-missed.md), and members state when they had it. If those records are lost too, the verdict is "not recorded".
- **Cost.** After a restore, a punctual member counts only once it has reported again.
- **Test.** `TestLostOutcomeNeverMeetsTheTarget`
