# The player page repeated segments, followed seeks and misnamed two causes

The first two and the slow link were reproduced with Chromium and the real programs before their fixes, and the last by its test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reload after a short restart of the encoder played 6 s again | The buffer bridged the gap, so the page ran ahead of the schedule, to which a reload returned | The page stores its progress when it unloads. Pausing at the gap would also work, but would freeze the picture for every late segment | `TestPageThatIsReloadedAfterARestartOfTheEncoderRepeatsNothing` |
| The End key cost 4 of 12 segments and froze the picture | The page took the position after the seek for progress | It undoes every seek but its own and hls.js's across a hole | `TestSeekKeysChangeNothing` |
| "The stream has ended" two minutes after a kill | The origin set the end flag by a timeout | Only the feed signs an end. The timeout takes the stream off air | `TestLostBroadcasterInterruptsTheStreamWithoutEndingIt` |
| 3 Mbit/s over 96 kbit/s never named the link | Most transfers time out, so pieces came up to 16 s apart, and each pause above 4 s restarted the measurement | Only the longest pause is taken for an outage. With real processes and `tbf` the state is `too_slow` from 24-28 s on | `TestDownloadThatCompletesOnlyOccasionalPiecesIsTooSlow` |
| A segment was refused 2-8 s after it left the playlist | Availability was counted from the deadline | It is counted from the removal, as RFC 8216, 6.2.2 requires. That holds about six more segments in memory. A suspend still withdraws them | `TestRemovedSegmentStaysAvailableForThePlaylistDuration` |
