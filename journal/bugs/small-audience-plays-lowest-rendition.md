# One or two viewers played the lowest rendition

A model that tested the live stream and wrote none of the code found it. The origin gives a tiny audience every piece at once, lowest rendition first. That chunk was complete before any piece of the higher one had arrived, so playout saw nothing to wait for.

A lower rendition now waits for the first piece of the one that the viewer trades, until half of the deadline has passed. Waiting until just before the deadline would risk a segment whenever the encoder omits the higher variant.

Cost: such a segment is released after 6 s instead of at once. The page shows it at the same time.

Test: `TestBaseWaitsForTheFirstPieceOfTheTradedRendition`.
