# A takedown waited for the member's turn for an earlier correction's patch

- **Found by** a model that tested the servers and wrote none of the code. 0.5.0 has it too.
- **Symptom.** A takedown follows a correction by 6 s. Each of 20 members kept the file until its patch arrived, for up to 35 s; among 120,000, that is up to 10 minutes.
- **Cause.** `applyPatch` runs before the store's loop, which is what applies takedowns, and only a newer version ended its wait.
- **Fix.** `Store.PurgeBeforePatch` runs beside the wait, and deletes by the earlier versions' lists, as for a paused pack. Running the whole loop was rejected: it can pause and reload the storage, to which `ApplyPatch` then writes.
- **Cost.** One read of the takedowns every 2 s during the wait. The member confirms the takedown only once it has its patch, which may carry a taken-down file too.
- **Test.** `TestTakedownDoesNotWaitForTheTurnOfAPatch`; without the fix, 5 of 8 members still have the file after 20 s.
