# A server that misses a lower budget keeps spending (a limit)

- **Found by** a model that tested 0.5.0 and wrote none of the code, among the documented limits.
- **Symptom.** A server that reaches members, but no other server, storage or command, keeps the share and the budget of its catalog. If it has been removed, or the budget lowered, the servers together exceed the budget.
- **Why no time can be stated.** Take two histories. In the first, the other servers are dead and the operator is away, and the server must go on, since the distribution is promised to survive that.
  In the second, it is cut off, and the operator has removed it. While its members are cut off with it, it has the same input in both, so it either stops in both or in neither.
- **What bounds it.** A merely lowered share is not handed on until its holder confirms. Under a total, the server stops at the end of its lease. The command names each server that has not confirmed.
  Members get the catalog from partners too, and then leave a removed server.
- **Options, none built.** Shares that expire unless the operator's key renews them would give a time, but a closed laptop would then stop the festival. Shares that a majority of servers renews would stop the survivor of the runbook's two.
- **Outside that argument,** and fixed: members that had a lower budget kept downloading from a cut-off origin at its former rate, unless it was the first, which they poll. Each now offers its catalog to an origin that states too high a rate for over 10 s.
  An informed origin states its lower rate at once, which costs one status for each session and spares the offers.
  The offers were first spread by the invited audience. A tester showed that four members of 6,004 then waited for hours, so the spread now follows the origin's sessions, and an origin with `--budget` gets no offer.
  Stating the lower rate also extended the members' reply timeout to 10 minutes, which seed 13 of `TestRaiseRestoreHistories` showed after a loss of power. That timeout now keeps the session's highest rate.
  An origin that serves only viewers, or members of 0.5.0, learns nothing this way.
- **Tests.** `TestMembersPassALowerBudgetOnlyToAnOriginThatLacksIt`, `TestLimitOriginThatReachesNobodyKeepsARemovedShare`
