# A pack without its file table ignored a takedown

A model that tested takedowns and wrote none of the code found it. A queued pack fetches no table. The film stayed, and after a loss of `.pollen` the member even confirmed.

The [purge](name-conflict-blocks-takedown.md) now deletes the files of the earlier versions. A pack without its table confirms only if no version has a piece of a file, and its directory has no file.

After a loss of the state no table tells which file is the film. [The list of downloaded files](withdrawal-deletes-own-copy.md) now does (`TestTakedownAfterALostStateNeedsNoFileTable`). If that is lost too, the film is deleted only when that pack's turn comes. Deleting every file with its digest was rejected, because that includes the member's own copy under another name. Fetching the table first was rejected: few members trade a later pack, so the wait could cost the earlier deadline. [A later fix](takedown-waits-for-queued-table.md) bounds that wait. Test: `TestTakedownNeedsNoFileTableOfACorrectionAndKeepsSharedAndOwedPieces`.

Fetching only the table beside the current pack was examined and not built. A queued pack is paused and runs no origin client (`selectCurrentPack`, `awaitTurn`), so it needs two packs that fetch at once.
