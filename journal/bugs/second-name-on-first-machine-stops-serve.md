# A second name for the first machine stopped serve

A model that tested the servers and wrote none of the code found it. The DNS name of a dead second origin was pointed at the first machine. `serve` answered its own poll, took the other entry and exited. Under a total it then asked itself for a lease, for good.

**Cause.** An [earlier fix](restored-server-takes-inserted-share.md) concluded from "the other address reaches me" that its own does not.

**Fix.** The origin asks its own address, at most every 20 s, and changes its entry only if another process answers or the connection is refused. It no longer records its own answer as another server's count.

**Test.** `TestOriginThatAnswersForTwoEntriesKeepsItsOwn`
