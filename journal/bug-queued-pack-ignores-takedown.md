# A pack without its file table ignored a takedown

A model that tested takedowns and wrote none of the code found it. A queued pack fetches no table. The film stayed, and after a loss of `.pollen` the member even confirmed.

The [purge](bug-name-conflict-blocks-takedown.md) now deletes the files of the earlier versions. A pack without its table confirms only if it has no earlier version, no piece of a file and nothing in its directory.

After a loss of the state no table tells which file is the film, so it is deleted only when that pack's turn comes. Fetching the table first was rejected: few members trade a later pack, so the wait could cost the earlier deadline. Test: `TestTakedownNeedsNoFileTableOfACorrectionAndKeepsSharedAndOwedPieces`.
