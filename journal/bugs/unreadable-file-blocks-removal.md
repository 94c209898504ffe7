# An unreadable film delayed the removal of its neighbour

- **Found by** a model that tested the clients and wrote none of the code.
- **Symptom.** One film had mode 000, and the member started a move and reversed it. **Remove** then left the readable film before it. During the move, the page called the target protected.
- **Cause.** The neighbour's changed metadata needed a hash of the piece that both files share, and a removal waited for that hash. The page left out the path of the error.
- **Fix.** A file that only its neighbour blocks is judged by its own digest. The page names the file.
- **Cost.** That file is read once.
- **Tests.** `TestUnreadableFileDoesNotDelayTheRemovalOfItsNeighbour`, and a `move-failed` case in `internal/peer/ui/outlook_test.go`
