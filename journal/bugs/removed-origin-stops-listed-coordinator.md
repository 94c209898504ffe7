# Deleting the origin of `serve` stopped its coordinator

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The origin section of `serve`'s machine was deleted, and that machine stayed the only coordinator. `apply` succeeded, the coordinator closed, and new members waited. A restart exited with 1.
- **Cause.** `findStopCause` applied the origin's missing share to every role of the process. It came with [the fix for re-weighted origins](reweighted-origins-exceed-budget.md).
- **Fix.** A missing share closes only the origin's ports, if the coordinator is listed. The coordinator polls the other servers, and leases its part of a total. `serve` also starts in that state.
- **Cost.** That coordinator is outside the origins' shares, like a separate one. `/readyz` and the dashboard keep reporting the unlisted origin, because it may be a rename that no probe confirms.
- **Test.** `TestListedCoordinatorOutlivesItsRemovedOrigin`
