# The audit took the wipe of an unused ledger for a detected loss

**Found by** the simulated history Embargo 20301, as a pair balance of 3.

**What happened.** Members 2 and 4 were each wiped with their swap open, and the only coordinator was wiped between them. Both machines rebooted, so no
marker, coordinator or partner of the pair had the swap. That is [the exception to the pair bound](../../docs/design/protocol.md#the-exception-to-the-pair-bound),
which [stays open](both-ledgers-rolled-back.md). Before they met again, each was wiped once more, without a reboot and without having made a swap.

**Cause.** The audit assumed that a wipe which is not hidden always makes the member record a loss, which would cover the earlier one. But the wipe of a
ledger without a swap is no loss. Recording one would keep pairs of new members apart for good, and would not prevent the excess, which needs no second wipe.

**Fix.** In the audit, a wipe ends an undetected rollback only if the disk had part of a swap. The history now reports residual excesses, under the same
limits of size and time. The product is unchanged.

**Test.** `TestOnlyAWipeThatDiscardsASwapEndsAnUndetectedRollback` has both cases.
