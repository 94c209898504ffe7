# A takedown waits for the turn of a queued pack

Models that tested takedowns found two cases. After a loss of both the state and `.pollen`, a queued pack kept a taken-down film. After a correction without a patch, it deleted the film but confirmed nothing. Both need the file table, which a queued pack did not fetch.

**Fix.** Such a pack becomes the current one until it has its table, or a period of 15 s brings no piece of it. Members learn of a takedown together, so they can trade the table.

These are single runs of six real members on one loaded machine, with a budget of 1 MB/s and an earlier pack of 60 MB:

| Case | Confirmed after | Earlier pack finished after | The same, before the fix |
|---|---|---|---|
| One member has lost its state | 4 s | 64-65 s | not run |
| A correction | 9-20 s | 66-69 s | 65-66 s |
| A correction, for a member that starts 20 s after the takedown | not before the earlier pack | 164 s | 148 s |

**A failed attempt.** A turn of a minute, to be repeated every 30 minutes, delayed that late member to 200 s. It got the table only when the others had finished the earlier pack. So [that case is open](open-in-storage.md).

**Cost.** The earlier pack pauses during the turn, and shares the budget with the later one. Large tables and swarms were not measured.

**Tests.** `TestQueuedPackFetchesItsFileTableForATakedown` and `TestTakedownAwaitsOnlyTheFileTable`.
