# Two origins assist a member by two tenths of the pack

- **Found by** a model that tested the limits and wrote none of the code.
- **Symptom.** An unnamed member that fell short repeatedly got 141 to 144 of 735 pieces. `assist_limit` held.
- **Cause.** Each origin applies the whole tenth, and a member asks the next origin once the first is silent.
- **Why it is open.** Origins would have to exchange a count for each member, which was not built. Two local rules were rejected. A share of the tenth refuses shortfalls that are covered now, because an origin commits only whole ones. Assist from the preferred origin alone ends with that origin's outage.
- **Failed attempt.** With the tenth scaled by its share, each of two origins refused a shortfall of a tenth: the member got 0 of 100 pieces.
- **An exchange would not be enough.** The member moves on because the first origin is silent, so the second cannot ask it, and a count from the last poll lacks what was sent since. An exact bound needs the other origins' consent before each commitment, and one outage would then end assist at all of them.
- **Expected failure.** `TestKnownIssueEachOriginAssistsAMemberByATenthOfThePack`

**Fixed since.** Only the first-ranked origin assists an unnamed member, at the cost named above: its outage ends that member's assist. Named members have no tenth, and use any origin. A change of the origins' list ranks members anew, and an origin that loses its disk forgets each member's count. The test is now `TestOnlyOneOriginAssistsAnUnnamedMember`.
