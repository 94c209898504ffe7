# The page counted a segment as missed that it had shown

- **Found by** `TestPageReplacesAPlayerThatStallsWithoutAnError`, which failed in 1 of 18 runs under load.
- **Cause.** hls.js omits `FRAG_BUFFERED` if it stops while it appends a segment. The video played that segment, of which the page did not know.
- **Fix.** The page also learns of a segment when an append leaves its end in the video's buffer.
- **Test.** `TestPageCountsASegmentThatAStoppedPlayerStillAppended`
