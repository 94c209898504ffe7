# Joins against an exact model

## The problem

Three findings were silent losses in a join: [a refund](bugs/refund-of-revoked-address-is-lost-in-join.md), [a sale](bugs/second-join-revokes-later-sale.md) and [a group](bugs/join-drops-group-of-replaced-member.md).
The seeded histories had passed, because they asked only that restrictions hold. They never checked an addition, and accepted any revoked member whose predecessor was revoked.

`TestThreeBranchesJoinExactlyInEveryOrder` runs random commands in three real directories, which join each other's current and earlier entries, and finally joins them in all six orders. After every entry the valid members,
each group and each address must equal those of a model that knows which commands a branch has seen, and has no revisions. 0.5.0 fails 13 of its 16 seeds, even without the check of the notes. The result passes 250 of 250.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| The revision of a replayed exclusion | The join's ID makes its own branch seem ignorant. The command's ID alone loses one of two branches that have refunded the same address | Every concurrent command's ID, as further rows with the same key. 0.5.0 reads the last |
| Does a successor inherit a group that its own branch lacks? | Always: a readmission would regain its groups. Only if the winner has changed the set: a guess, since any member's change counts | Unless it is a readmission, which is recorded as an exclusion from the set ` heirs` |
| An addition after a removal and a replacement | The removal of the replaced number stayed in force for good. The first attempt inferred its end from the present members, but that revives it once those are revoked | The addition records the exclusions that it ends |
| The predecessor is revoked without a replacement | A set drops revoked members at its next change, so reading it gives an answer that depends on unrelated commands | The successor keeps what its own branch gave it |
| Concurrent changes of an address | Label by label, 6 of 200 seeds left one person under two addresses, so that a later refund would miss a device. The model found this | Each successor follows the first invitation of its chain |

## What still depends on the winner

An addition to a group in the losing branch is dropped, and of two replacements by address the winner's stays. Both are the documented rule, both are named in a note, and the model has both.
Keeping every addition would be independent of the order, but could put a member into a group after the operator has checked its list and published to it.
