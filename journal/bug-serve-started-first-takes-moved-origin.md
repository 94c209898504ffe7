# `serve` took the entry of its moved origin

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The origin had moved to another machine or process, and `serve` restarted before it. `serve` took that entry, stopped polling it, and under a total closed the only coordinator.
- **Cause.** A start took a silent new entry for its own new name.
- **Fix.** While its origin is not listed, `serve` stores each entry at which another process answers a poll or grants a lease. A start leaves those to the [probes](bug-renamed-origin-stops-serve.md).
- **Failed attempt.** Accepting only an entry on the server's former hosts [broke renames](bug-readdressed-origin-stays-closed.md), and missed a move on one host.
- **Tests.** `TestServeThatStartsFirstLeavesTheEntryOfItsMovedOrigin`, `TestServeLeavesTheEntryOfTheOriginThatGrantedItsLease`
- **Open.** Until the moved origin has answered once, a move looks like a rename behind NAT; polls are at least 5 s apart. The record in a copied state directory is ignored, because the copy may be on the origin's new machine.
- **Expected failures.** `TestKnownIssueServeTakesTheEntryOfAMovedOriginThatItHasNeverReached`, `TestKnownIssueServeWithACopiedStateTakesTheEntryOfItsMovedOrigin`
