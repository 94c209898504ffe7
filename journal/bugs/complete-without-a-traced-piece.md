# A member reported "complete" without a traced piece

The audit of the history Storage 934 found it, after a removal on a full disk. It replayed on one build only, so the cause was found by reading, and a focused test shows the same symptom.

A store that is paused for space deletes a removed file whole, and first traces all of its held pieces as removed. A piece outlasts that if it is in the spool, or if the deletion fails. The reload traced only the difference from the pieces in memory, which still had that piece. After Get the member was complete, and the trace lacked the piece. The files were right, since `complete` requires hashing each.

The store now remembers the pieces that it has traced in this way, also in a purge or a trim, and traces as restored those that the reload finds. The audit is unchanged. Test: `TestTraceHasEveryPieceAtCompletionAfterARemovalOnAFullDisk`.
