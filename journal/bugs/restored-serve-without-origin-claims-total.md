# `serve` without its origin and its state took the first entry

- **Found by** a model that tested the limits and wrote none of the code.
- **Symptom.** `serve` ran [only its coordinator](removed-origin-stops-listed-coordinator.md), and restarted without `state`. It took itself for the first origin without a count, and closed the only coordinator.
- **Cause.** With no silent origin to choose, a start took the entry at its index, although another process answered there.
- **Fix.** If an origin has been removed, all listed ones answer and its own coordinator does not, `serve` starts as the removed origin.
- **Test.** `TestServeWithoutItsStateDoesNotTakeTheEntryOfTheRemainingOrigin`
