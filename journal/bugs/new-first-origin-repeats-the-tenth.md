# A new first origin can give a member another tenth (open)

- **Found by** the model that fixed [the same fault after new shares](new-shares-repeat-the-tenth.md), by reading.
- **Symptom.** After the first origin is replaced, or another is moved to the top of the list, a member can get a second tenth of a pack from assist. `assist_limit` still holds.
- **Cause.** Servers pass on each origin's sum of assist, but each member's part is only in that origin's delivery log.
- **Not fixed.** It needs those counts on a second server before each grant, which [was rejected](../assist-owner.md) for its size and for partitions.
- **Test.** `TestKnownIssueNewFirstOriginGivesAMemberAnotherTenth`
