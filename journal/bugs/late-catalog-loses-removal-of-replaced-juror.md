# A late catalog's removal from a group missed a replaced member

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Ann was removed from the jury after the backup, and replaced after the first `recover`. The second, with a member's catalog, left her new invitation in the jury.
- **Cause.** Only the winner's present members were looked up in that catalog, which did not know her new number.
- **Fix.** Each is followed back to a number that the catalog shows. A note now lists such inferred removals, because the catalog may simply be older than an addition.
- **Test.** `TestLateCatalogRemovesAMemberWhoWasReplacedMeanwhile`
- **Cost.** None.
