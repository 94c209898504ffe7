# A withdrawn film stayed after a move by hand

- **Found by** the simulated history Storage 8101099.
- **Symptom.** A locked film became a leftover and was withdrawn. The member moved back, and then moved that directory by hand. The film stayed in the output of a complete member.
- **Cause.** The leftover kept its former absolute path.
- **Fix.** When the marker shows that the directory was moved by hand, its leftovers get their new paths, if they have the same size and either the same modification time or the same digest.
- **Cost.** Such a file is hashed once.
- **Test.** `TestLeftoverInTheOutputFollowsAMoveByHand`
- **Later.** `ResetOutput` forgot a withdrawn leftover in the directory that it adopted. With [the written list](../written-list.md) the directory's own list has it. `TestWithdrawnLeftoverLeavesAfterADownloadAgainIntoItsDirectory`
