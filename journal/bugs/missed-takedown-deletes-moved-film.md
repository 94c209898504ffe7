# A second recovery added a spared film to a takedown

A model that tested recovery and wrote none of the code found it. A recovery missed a film's move out of a directory and that directory's scheduled takedown. The operator published the same source, and the next `recover` added the film to the takedown. It was a regression of [keeping the paths in the catalog](missed-takedown-omits-later-cut.md).

**Cause.** The new record named the backup's version as its predecessor, so the move seemed to follow the takedown.

**Fix.** Across any gap in the version numbers, the signed digests say whether a file was still at the path, also for files with equal contents. An applied takedown never gains contents that it may have spared.

**Cost.** A spared file that leaves the path in the first version after a recovery stays spared, even if its other copy is withdrawn later.

**Test.** `TestMissedTakedownAddsNoFileThatItSpared`.
