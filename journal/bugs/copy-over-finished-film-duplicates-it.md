# Copying the pack over a finished film makes it an edit

A model that tested the clients and wrote none of the code found it. A member copied the pack from a USB disk during the download. Pollen gave the half-written film an edited name, where the copy finished, and fetched the film again.

A repair displaced a file of the wrong size at once. A file that is too short now counts as locked until 8 s after its last write, and pieces that arrive for it are spooled.

That delays the repair of a shortened file by as much. A copy that stalls for longer is [displaced, and later returns](stalled-copy-becomes-edit.md).

Test: `TestCopyOverAFinishedFileIsNoEdit`.
