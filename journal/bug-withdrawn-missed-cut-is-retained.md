# A takedown is confirmed beside a withdrawn, missed cut (open)

A model that tested the last fixes and wrote none of the code found it on the real programs. A recovery misses a new cut, and the operator takes the film down, at once or at a time. After the merge, the operator publishes the pack without the film. The member retains the cut in `.pollen` and counts as confirmed, as with 9608cf5.

**Cause**, inferred from the code. The new version replaces the lost one, so no record has the cut, and `completeAppliedTakedown` cleared [the mark](bug-immediate-takedown-omits-missed-cut.md) that withheld the confirmation. The member ends the retention only for versions that were outdated when it got the takedown.

**Partial fix.** An applied takedown keeps the mark if a lost version of a pack that its paths can cover is replaced rather than rebuilt (`TestAppliedTakedownIsUnconfirmedIfALostVersionOfItsPackIsReplaced`). The cost is that the operator must repeat it even if that version had no cut.

**Still open.** The repetition counts as confirmed, and the cut stays: it has the same digests, and `PrepareTakedowns` records the pack versions only for a new digest. Recording them for each new takedown ID may be a fix. It changes what members delete, and was not tried.

**Expected failure.** `scripts/known_issues/withdrawn_missed_cut_is_retained.py`.
