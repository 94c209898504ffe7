# Deleting the origin of `serve` stops its coordinator (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The origin section of `serve`'s machine was deleted, and that machine stayed the only coordinator. `apply` succeeded, the coordinator closed, and new members waited. A restart exited with 1.
- **Cause.** `findStopCause` applies the origin's missing share to every role of the process. It came with [the fix for re-weighted origins](bug-reweighted-origins-exceed-budget.md).
- **Why it is open.** It was found too late for a tested fix. That fix stays, because an exceeded budget is worse. Run `pollen coordinator` on that machine.
- **Expected failure.** `scripts/known_issues/removed_origin_stops_listed_coordinator.py`
