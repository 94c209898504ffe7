# A restored server took the entry of the origin above it

A model that tested the servers and wrote none of the code found it. Without its state directory, `serve` fell back on index 0. The origins sent 157% of the budget, or it waited for its own confirmation.

A server without a record now sees that another process answers at that entry, and takes the only one that does not. If the other is off at that moment, the origin recognizes its own answer at its first poll, records the right entry and exits. One that waits with closed ports polls nobody, and needs a restart once the other runs. Tests: `TestOriginWithoutItsRecordDoesNotTakeTheEntryOfARunningOne`, `TestOriginThatAnswersForAnotherEntryTakesItAtItsNextStart`.
