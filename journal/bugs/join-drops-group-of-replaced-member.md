# A join left a replaced member out of a group

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One branch replaced Ann's invitation, and the winner added her to a group. Her valid invitation was in no group, without a note.
- **Cause.** A successor inherited only what its own branch had listed, and only from the winner's sets.
- **Fix.** The successors that only one branch has inherit the other's sets, in both directions. A readmission does not, so it is now recorded as one. [The decision](../exact-joins.md) has the rest.
- **Test.** `TestThreeBranchesJoinExactlyInEveryOrder`
- **Cost.** One exclusion for each readmission. A readmission that 0.5.0 signed in a lost branch, after a revocation by number, is taken for a replacement.
