# `serve` exited on a backup without a pack

- **Found by** a model that tested recovery and wrote none of the code.
- **Symptom.** With a budget in copies, `serve` exited on a backup from before the first `publish`. So `recover` learned nothing from the members, and the next `publish` sent a held film in the clear.
- **Cause.** That budget is zero without a pack, and the origin refused to start below 16 bytes per second.
- **Fix.** The server runs, and reports that no pack is published. Its budget applies once a command, a server or a member brings a catalog with a pack.
- **Cost.** Until then each server may send 1 MB/s, even if the lost budget was lower.
- **Test.** `TestServeWithABudgetInCopiesAnswersWithoutAPack`
- **Still open.** That cost exceeds the signed budget of zero: `TestKnownIssueBudgetInCopiesAllowsOneMegabytePerSecondWithoutAPack`. A budget or flag of zero is refused, so only a budget in copies has it. Sending nothing would bring back this bug, which is worse.
