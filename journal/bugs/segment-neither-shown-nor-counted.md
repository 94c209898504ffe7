# A segment was neither shown nor counted

A model that tested the pages in Chromium and wrote none of the code found it. After a member was paused for 20 s, the picture jumped four segments and the page said "Missed: 3". Three segments were released at once, and hls.js took the last two. A released segment counted as on time whatever became of it, except at a suspend or a restart.

The window now keeps a record of each release. A segment is recounted as missed if an open player fetches a later one and its own deadline passes. The page also reports each segment of which it showed nothing, because it can fetch one and then find it too late. It no longer lets hls.js pass over any, so all three are shown.

Nothing is counted before a player's first segment, or while the page is paused or closed: the dashboard would take that for a failure of delivery. Another player's pause cannot be told from a stall, so it counts if that player keeps reloading the playlist.

Cost: 32 bytes for each of the last 4,096 segments.

Tests: `TestPageShowsOrCountsSegmentsThatAreReleasedAtOnce`, `TestPageSkipsAndCountsSegmentsThatItLoadsTooLate`, `TestPausedPageMissesNothingAndResumesLive`, `TestSegmentThatAPlayerPassesOverIsMissed`.
