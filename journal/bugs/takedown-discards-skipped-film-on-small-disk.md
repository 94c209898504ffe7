# A takedown discards half of a skipped film on a small disk

A model that tested a member's files and wrote none of the code found it. Its import filled the disk, which reclaimed the predecessor. The import now waits for space. The confirmation waits too, until the retention ends at the latest, and the status does not name that cause.

Test: `TestTakedownKeepsThePredecessorOfASkippedFileUntilItsCopyFits`.
