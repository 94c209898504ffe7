# An intact file stayed unverified after its neighbour was deleted and skipped

A model that tested the clients and wrote none of the code found it. A complete member deleted a film by hand and skipped its directory. The intact subtitle was then listed with 0%, and failed `verify` for good.

The deletion withdrew the piece that both files share. All of its files were skipped, so it was never requested again.

The selection no longer skips a missing piece that an intact skipped file shares with an omitted one. Each scan checks that set, so the order of the deletion and the skip does not matter. A piece of an edited file stays skipped, because it would move the edit to another name. So does one of a file that is too large for the volume, because it would pause the download.

Cost: at most two pieces for each deleted file. A change of the set reloads the selection, which restarts the time for which a removal keeps owed pieces.

Tests: `TestSkippedFileStaysReadyAfterItsNeighbourIsDeleted`, `TestEditedSkippedFileIsNotDisplacedForItsSkippedNeighbour`.
