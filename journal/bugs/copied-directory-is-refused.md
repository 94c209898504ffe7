# Two directories were wrongly refused as in use

A model that tested the fixes of a member's files and wrote none of them found it. One was a copy of another member's output, and the other a member's own after the upgrade, beside an old default state directory.

A marker whose original is still in place now shows a copy, and an empty one belongs to a state that already uses the directory. Tests: `TestCopyOfAnotherDownloadIsNotInUse`, `TestEmptyMarkerBelongsToTheStateThatUsesTheDirectory`.
