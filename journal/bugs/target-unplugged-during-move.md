# A move continued into an empty mount point

A model that tested a member's files and wrote none of the code found it. The target drive was away for 6 s. The files went into its mount point, where the returning drive hid them: 400 MB held became 262 kB.

An absent target was created again. `STATE/move-target` now records a prepared target, and the move checks its marker before each file and waits while it is absent. Test: `TestMoveDoesNotCreateItsUnpluggedTargetAgain`.

**Cost.** One more state file during a move, and a check of the marker for each file.
