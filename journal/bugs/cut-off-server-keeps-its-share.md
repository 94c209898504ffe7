# A server that misses a lower budget keeps spending (a limit)

- **Found by** a model that tested 0.5.0 and wrote none of the code, among the documented limits.
- **Symptom.** A server that reaches members, but no other server, storage or command, keeps the share and the budget of its catalog. If it has been removed, or the budget lowered, the servers together exceed the budget.
- **Why no time can be stated.** Take two histories. In the first, the other servers are dead and the operator is away, and the server must go on, since the distribution is promised to survive that.
  In the second, it is cut off, and the operator has removed it. While its members are cut off with it, it has the same input in both, so it either stops in both or in neither.
- **What bounds it.** A merely lowered share is not handed on until its holder confirms. Under a total, the server stops at the end of its lease. The command names each server that has not confirmed.
  Members get the catalog from partners too, and then leave a removed server.
- **Options, none built.** Shares that expire unless the operator's key renews them would give a time, but a closed laptop would then stop the festival. Shares that a majority of servers renews would stop the survivor of the runbook's two.
  Members could pass a newer catalog to an origin, as they do to a coordinator. That would end the case of a lowered budget wherever one informed member reaches the origin, and states no time for the rest.
- **Test.** `TestLimitOriginThatReachesNobodyKeepsARemovedShare`
