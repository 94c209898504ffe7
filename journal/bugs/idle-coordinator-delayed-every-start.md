# An idle coordinator delayed every start

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The median of 64 members had 32 pieces after 3.2 s, and after 1.5 s in 0.4.0.
- **Cause.** The coordinator had lent its share, and asked for its backlog within 2 s. No member is accepted during a debt, so that backlog stayed small, and the share at 2-3% for three seconds.
- **Fix.** A backlog that begins while it lends makes it ask for four times its base share ([figures](../one-budget.md#a-crowd-at-an-idle-coordinator)).
- **Test.** `TestLendingCoordinatorRepaysADebtAtOnceAndThenLendsAgain`, `TestRepeatedSmallBurstsLeaveTheOriginMostOfTheBudget`
- **Cost.** The origins lose about 0.07 s of the budget for each surge.
