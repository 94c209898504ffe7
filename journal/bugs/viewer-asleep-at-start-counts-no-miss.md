# A viewer that slept through the start counted no miss

A model that tested the live stream and wrote none of the code found it. A viewer waited with its player open and slept while the broadcast began. Six segments were neither played nor counted, because counting began with the first status that had a stream.

A viewer now owes every segment of an epoch whose clock started after the player was opened. If an origin told it that there was no stream, it also owes as many later segments as fit into the time since. The `playback` file records that reply, so a restart is covered too.

Counting every segment that the origin did not know would have been simpler. But an origin that has only lost its feed gives the same reply, and a new viewer would then count a whole evening as missed.

Cost: a waiting viewer rewrites 40 bytes once a minute.

Tests: `TestSegmentsOfAStreamThatStartsWhileTheViewerIsAwayAreMissed`, `TestViewerThatReachesNoOriginMissesOnlyAStreamThatStartedLater`.
