# A pair's balance reached 4 although both members knew of their losses

- **Found by** the simulated history Uneven 8401056, one of 13,200.
- **Symptom.** Both members were wiped. A knew that, and B learned it 0.3 s after their handshake. That session sent nothing, but the next one traded.
- **Cause.** A stale record is repaired from the partner's, and then counted as complete. That is right only if the partner's was complete, which the
  partner may not know yet. A had answered B's request, which cleared its mark. B then detected its loss and never recorded that swap.

This was the second such fault: the mark had first been cleared by the handshake, and then by an agreement. The model tests missed both, because a
loss in them was detected either at once or never. `TestPairBoundHoldsAfterLateDetectionOnBothSides` now lets each side detect its loss after a session that
has reached any state. It demands the bound in every later session, unless a piece arrived whole before the detection.

| The mark is cleared by | Model test (simulated) |
|---|---|
| The side's own agreement, as released | Balance 3 at seed 193 |
| An agreement that the partner has confirmed | Balance 3 at seed 338, although the history that was found passes. The partner can confirm and then detect its loss before any block |
| Any piece that arrives whole | Balance 3 at seed 1,425. The piece was the repetition of one that had arrived before the loss |
| **A piece that is agreed and arrives whole in one session** | Chosen. 200,000 histories hold |

The rule is one assignment where a receipt is counted, and replaces the special copy of the account that was made for storing.

It costs a little availability. If a wiped member's partner is wiped too between their agreement and their first piece, the pair is now refused.

**Not built.** The record could name the partner's count of losses, and become stale again when that rises. But a later, unrelated loss raises it too,
so every pair whose members lose a ledger at different times would be refused. Nor would it remove the exception: a member that does not yet know of its loss
can send its 2 pieces in the first second.

**A wrong guess.** The new test's first failure, at seed 127, was the model's. It counted a loss without a new ledger position, so a rollback to just before the detection was invisible.

`TestRecordStaysStaleUntilThePartnerDeliversAPiece` replaces `TestRecordStaysStaleUntilASwapIsAgreed`, which demanded the released rule.
