# A second `recover` revoked a later sale

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Two servers returned one after the other. One had a refund, the other also the sale that followed it. The sale ended up revoked, without a note.
- **Cause.** A join gave each replayed exclusion, label and former address its own ID as the revision, so the branch that had written it seemed to have missed it.
- **Fix.** They keep the revision of their command. So does a deadline, a setting or any other value that the join takes unchanged: the longer copy's later change of it was dropped as a conflict. [The decision](../exact-joins.md) has the rest.
- **Test.** `TestThreeBranchesJoinExactlyInEveryOrder`, `TestShorterCopyOfABranchDoesNotHideItsLaterChanges`
- **Cost.** One more row in a snapshot for an exclusion that two branches have recorded. Joins that 0.5.0 signed keep their revisions.
