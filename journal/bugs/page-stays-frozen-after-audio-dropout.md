# The page stayed frozen after a dropout of the encoder's audio

A model that tested the player and wrote none of the code found it. After 12 s without audio in an MPEG-TS stream, the page showed "Buffering" to the end, and counted each segment as missed. No release had this bug.

The page replaced its hls.js player only after an error. Here the positions in the player's timeline no longer matched the buffered media, and no error came. What hls.js does in detail was not traced.

The page now starts a new player whenever the segment that it waited for is skipped without being shown, whatever the cause. Cost: it then loads the buffered segments again.

Test: `TestPageReplacesAPlayerThatStallsWithoutAnError`, which stops hls.js directly.
