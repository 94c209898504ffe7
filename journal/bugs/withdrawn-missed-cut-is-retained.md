# A takedown is confirmed beside a withdrawn, missed cut

A model that tested the last fixes and wrote none of the code found it on the real programs. A recovery misses a new cut, and the operator takes the film down, at once or at a time. After the merge, the operator publishes the pack without the film. The member retains the cut in `.pollen` and counts as confirmed, as with 9608cf5.

**Cause**, inferred from the code. The new version replaces the lost one, so no record has the cut, and `completeAppliedTakedown` cleared [the mark](immediate-takedown-omits-missed-cut.md) that withheld the confirmation. The member ends the retention only for versions that were outdated when it got the takedown.

**First fix.** An applied takedown keeps the mark if a lost version of a pack that its paths can cover is replaced rather than rebuilt (`TestAppliedTakedownIsUnconfirmedIfALostVersionOfItsPackIsReplaced`). The cost is that the operator must repeat it even if that version had no cut.

**Second fix.** The repetition still counted as confirmed beside the cut: it had the same digests, and `PrepareTakedowns` recorded the pack versions only for a new digest. It now does so for each new takedown ID, and a member confirms a takedown only once every pack has applied its ID. A repetition therefore ends the retention of all withdrawn downloads, as any other takedown does. The IDs that a member first stores after an upgrade do not count as new.

**Tests.** `TestRepeatedTakedownIsConfirmedWithoutAWithdrawnMissedCut`, `TestRepeatedTakedownDeletesACutThatWasWithdrawnSinceTheFirst`, `TestTakedownIsAppliedOnlyWhenEveryPackHasDeletedItsDigests`.
