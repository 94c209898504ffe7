# `serve` took the entry of its moved origin

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The origin had moved to another machine or process, and `serve` restarted before it. `serve` took that entry, stopped polling it, and under a total closed the only coordinator.
- **Cause.** A start took a silent new entry for its own new name.
- **Fix.** While its origin is not listed, `serve` stores each entry at which another process answers a poll or grants a lease. A start leaves those to the [probes](renamed-origin-stops-serve.md).
- **Failed attempt.** Accepting only an entry on the server's former hosts [broke renames](readdressed-origin-stays-closed.md), and missed a move on one host.
- **Tests.** `TestServeThatStartsFirstLeavesTheEntryOfItsMovedOrigin`, `TestServeLeavesTheEntryOfTheOriginThatGrantedItsLease`
- **Second fix.** That record is missing if the moved origin has never answered, and is ignored in a copied directory, which may be on the origin's new machine. `serve` now treats the entry as an assumption: it dials it until some process answers, and gives it up if that is another. `TestServeYieldsAnAssumedEntryWhenItsMovedOriginAnswers` and `TestServeWithACopiedStateYieldsTheEntryOfItsMovedOrigin` show it. Until that answer it has the entry: `TestKnownIssueServeWithACopiedStateTakesTheEntryOfItsMovedOrigin`. A renamed server that cannot reach itself spends up to 64 dials for each start and catalog.
- **Open.** While the moved origin is off, `serve` has the same catalog, state and answers as after a rename, so no rule can keep it from the entry. If the origin has moved to another port of the same machine, `serve` then holds that port, and the origin cannot start.
- **Expected failure.** `TestKnownIssueServeTakesTheEntryOfAMovedOriginThatItHasNeverReached`

**Fixed since** by [names](../named-servers.md), which replace all of the above.
