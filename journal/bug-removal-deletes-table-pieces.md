# A takedown deleted a piece of a superseded file table

**Found by** the simulated history Uneven 8100471.

**Symptom.** A member logged "the piece is permanently lost" for piece 0, which holds no file data.

**Cause.** The version was superseded before its table was whole. A takedown reduced its spool to the owed pieces. The answer to an earlier
request then named piece 0.

**Fix.** The spool keeps the pieces of the table. That costs at most the table's size for the retention period.

**Test.** `TestTakedownKeepsTheTablePiecesOfASupersededSpool`.

**Not changed.** Uneven 8100976 and 8101157 lose a data piece in the same way, which may belong to the film. That is a
[listed cause](../docs/testing/histories.md#write-offs) of a write-off, but the check misses it if the answer arrives in an earlier session
than the one that logs the loss. A wait for answers, as the current version has, was not built: it would delay a takedown's confirmation by a
minute after every start while a partner stays absent.
