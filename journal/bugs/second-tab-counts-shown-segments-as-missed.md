# A page that could not play turned every segment into a miss

A model that tested the player and wrote none of the code found it. A member saw all ten segments in a second tab, or in ffmpeg, and had ten misses. The first page was hidden, so that Chromium loaded no media for it, or it lacked the stream's codec. It reported each segment as skipped, and such a report overrules any fetch. The reports were new, so no release had this bug.

A page that cannot decode the stream, or is hidden and has never played, now reports as a paused one does, until it shows a segment. It also says that the browser cannot play the stream.

Cost: like a paused page, such a page also excuses the segments that another player has yet to fetch when their time is over. A page that does play, and skips a segment, still counts it even if another player shows it.

Test: `TestPageThatTheBrowserBlocksCountsNoMiss`.
