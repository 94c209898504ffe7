# A takedown deleted a piece of a superseded file table

**Found by** the simulated history Uneven 8100471.

**Symptom.** A member logged "the piece is permanently lost" for piece 0, which holds no file data.

**Cause.** The version was superseded before its table was whole. A takedown reduced its spool to the owed pieces. The answer to an earlier
request then named piece 0.

**Fix.** The spool keeps the pieces of the table. That costs at most the table's size for the retention period.

**Test.** `TestTakedownKeepsTheTablePiecesOfASupersededSpool`.

## Data pieces

Uneven 8100976 and 8101157 lost a data piece in the same way, about 4 s before the answer. Only the current version waited for answers.
A superseded spool that has a piece to delete now waits too, which can delay a takedown's confirmation by a minute.
Retained files and the purge of a pack that is not loaded still do not wait.

**Test.** `TestTakedownWaitsForAnswersBeforeTrimmingASupersededSpool`.
