# The page replayed old segments as "Live"

A model that tested the pages in Chromium and wrote none of the code found it. When the broadcaster was restarted 6-10 s after its end, the last 4 s played again, about 30 s late. A reload after the picture had frozen replayed 8 s, and one after the end 24 s.

The page knew one figure: how much buffer would last until the next deadline. Where to start was left to hls.js, which takes two segments from the end, or the start of an ended playlist, whatever their age.

The status now gives each released segment's time on the screen. `schedule.js` keeps those times and what was shown, and `playback.js` plays only a position that is at most 3 s behind them. A new player asks for `live.m3u8?from=NUMBER`, so it loads nothing older. It is attached only once the old one has nothing left to show. Before, a restart of Pollen or a change of format discarded the buffer. A session that counts from zero also starts with an empty playlist.

Not chosen: dropping old segments from the playlist, which VLC needs, and `EXT-X-START`, which cannot know what this page has shown.

With the real programs, ffmpeg and a clock in the picture, the delay stayed between 16.6 and 19.7 s through pauses of the member, the browser or both, restarts of the member, the server and the broadcaster, and reloads. The first version showed one stale frame after a suspend, probably because a seek to the exact start of a segment ended in the previous one. It now seeks 20 ms further, and that did not recur in three runs. When a whole machine wakes, the picture can still move for a frame or two before the page's timer runs.

Cost: the page seeks at 3 s of lateness instead of 6 s. A browser without Media Source Extensions is told to use another player, because the page could not keep it to the schedule.

Tests: `TestPageReplaysNothingAfterARestartOfTheBroadcaster`, `TestReloadedPageShowsNoSegmentWhoseTimeIsOver`, `TestPlayerThatCountsFromZeroGetsNoEarlierSegment`.
