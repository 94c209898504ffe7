# Live pieces counted as held before they were synced

The documents admitted it, against the promise that a held piece is on disk. After a loss of power a viewer could not resend a piece that it had agreed to give, and the pair wrote the swap off.

One goroutine now syncs all pieces that have arrived, and only then passes them to the picker, so none is announced or offered before. Playout takes a chunk at once, as before. If the sync fails the pieces wait, and the viewer says that it cannot write.

The engine had synced pieces only for a pair that already had a write-off. That mechanism and its test are gone, and so is the histories' excuse for a write-off after a loss of power. Without the excuse, 4 of the live histories 1001-1024 failed before the change and none after it.

Cost: one more sync in each hop of a piece, shared by the pieces that arrive together, and two directory syncs for each chunk. Those 24 simulated histories, whose syncs take time, missed 30.2% of their segments under faults before and 26.9% after; a change alters each history's course, so that shows only that there is no large loss. It was not timed on a quiet real disk.

Test: `TestPieceIsHeldOnlyOnceItSurvivesALossOfPower`.

In `live-faults` on real processes, with disks in memory, two runs side by side with 9608cf5 had the same share on time, at 160 CPU s/GB against 147. That includes every other change since.
