# `serve` exited on a backup without a pack

- **Found by** a model that tested recovery and wrote none of the code.
- **Symptom.** With a budget in copies, `serve` exited on a backup from before the first `publish`. So `recover` learned nothing from the members, and the next `publish` sent a held film in the clear.
- **Cause.** That budget is zero without a pack, and the origin refused to start below 16 bytes per second.
- **Fix.** The server runs, and reports that no pack is published. Its budget applies once a command, a server or a member brings a catalog with a pack.
- **Cost.** Until then the servers send, although the signed budget is zero. At first each origin had 1 MB/s, whatever its share, and a restored image was charged nothing for that time.
  Now all servers together have 1 MB/s, which is divided and charged like any budget, also for a downtime under a total.
- **Tried:** 50 kB/s, since a recovery needs only one handshake. A tester showed that 800 early members then kept six of six commands from the server, and that `recover` took 113 s instead of 6 s for 120,000 invitations.
- **Still open.** No rate is low enough for every lost pack, and sending nothing would bring back this bug. That proves only that the rate is above zero. A budget or flag of zero is refused, so only a budget in copies has it.
- **Tests.** `TestServeWithABudgetInCopiesAnswersWithoutAPack`, `TestKnownIssueServersWithoutAPackShareOneMegabytePerSecond`
