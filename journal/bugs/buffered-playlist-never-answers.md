# The buffered playlist never answered for segments of 2.4 s

A model that tested the live stream and wrote none of the code found it. The playlist kept six target durations of 2 s, which is five such segments, and `buffered.m3u8` waits for six.

It now keeps six segments as well, which costs at most one or two more in memory. Test: `TestBufferedPlaylistAnswersForSegmentsAboveTheTargetDuration`.
