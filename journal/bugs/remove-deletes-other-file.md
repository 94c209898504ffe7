# Remove deleted a file with a similar name

A model that tested a member's files and wrote none of the code found it. Removing `Istanbul.mkv` deleted `İstanbul.mkv`.

The store folded letter case with its own function, which merged names that the file table tells apart. It now uses the table's `FoldPath`. Test: `TestRemovalDeletesOnlyTheNamedOneOfSimilarPaths`.

**Cost.** None is known; none was measured.
