# A restart with everybody connected exceeded the budget

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** SIGTERM to a busy `serve` with 12,000 members at 2 MB/s gave 103-107% of the budget in 10 s.
- **Cause.** All sessions closed at once, and their segments were charged afterwards. So did those of a revoked shop key's members. A kill, and the reports of all members at the deadline, have the same effect at half the size.
- **Fix.** Closes wait for tokens, and packs leave room for one segment on each connection ([design](../unadmitted-bytes.md)).
- **Cost.** By calculation, a stop with 120,000 members at 20 MB/s takes 1.6 s longer, and packs get 95.5% of the budget instead of 98% while they are connected.
- **Tests.** `TestEndOfAllConnectionsStaysWithinTheBudget`
