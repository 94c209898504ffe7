# The player misstated the start and the end

A model that tested the pages in Chromium and wrote none of the code found it. None of the fixes costs anything.

| It said | Cause | Now | Test |
|---|---|---|---|
| "Receiving the first seconds" and then "has ended", to an early member after a rehearsal | The viewer joined the ended stream | With nothing counted, it says that no stream is on air | `TestEarlyMemberWaitsAfterARehearsal` |
| "Has ended", over the last 8-12 s of the picture | The page repeated the viewer's state, which changes at the last release | It waits for the last picture | `TestPageStatesTheEndOnlyAfterTheLastPicture` |
| "Has not started", at a broadcaster's restart | Every pre-roll was taken for the first | Once a segment is counted, a pre-roll is a pause in the picture | `TestStatusNamesWhyThePictureIsFrozen` |

The last test had expected the wrong statement. `TestPreRollHasNotStarted` now covers the first pre-roll.
