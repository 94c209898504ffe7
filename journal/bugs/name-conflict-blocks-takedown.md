# A paused member kept a taken-down film

A model that tested takedowns and wrote none of the code found it. A name conflict paused the pack, and the film was still there after 30 s online.

Only a loaded pack removed files, except on a full disk. A purge now applies the takedowns to a pack that is paused, cannot be opened, lacks its file table or is inactive. It recognizes finished files by their digests, and keeps shared and owed pieces. Its first version kept only the owed pieces that a version had in its own files, and on a full disk lost shared ones without a trace event; the simulated histories objected twice.

Cost: one read of each film that it deletes. A move that has begun still delays it. Tests: `TestPausedStoreAppliesATakedown`, `TestPackThatCannotBeOpenedIsPurged`.
