# Retransmissions after an outage exceed the budget

**Found by** a model that tested the core and wrote none of the code.

**Symptom.** 24 of 40 members lose their links for 3 s during the first copy, at 2 MB/s and a round trip of 100 ms. The server sent 102.7% of its
budget over 11 s; without the outage, 99.1%. 9608cf5 sent 101.2%. One run at 20 MB/s passed.

**Cause**, read from the code. `updateQueuedLocked` counts only unsent bytes against the slack. Retransmissions are charged after they have left.

**Failed attempt.** Counting unacknowledged bytes against the slack gave 96.5% in one run of that case. It also limits the origin to one slack
for each round trip: at 300 ms and without an outage, the peak fell from 98.6% of the budget to 46.8%.

**Test.** `TestKnownIssueRetransmissionsExceedTheBudget`, which models the kernel's retransmission.

**Fixed since** by [a reserve](../retransmission-reserve.md). The test is now `TestBudgetCoversRetransmissionAtTheEndOfAWindow`.
