# A reopened player counted the segments before its first as missed

A model that tested the player and wrote none of the code found it. ffmpeg was closed and started again 13 s later, and two misses were counted. The window does not tell players apart, and took the new one for the old one passing over segments.

ffmpeg opens a playlist with `Connection: close` and reloads it with `keep-alive`. That change now marks a new player, which may choose its first segment.

A model that tested the clients found that an ffmpeg which opens an ended rehearsal never reloads, so the next one counted three misses. Serving the end now counts as a reload.

Still open: any other player that is reopened within four target durations counts the segments in between, which the member did not see. A player that stalls for that long, reconnects and skips ahead sends the same requests, and its misses are real. Two ways were considered and not built. A shorter timeout would hide the losses of a stalled player. A redirect to an address for each player would make a new player of every reload by a client that does not keep the address.

VLC 3.0.24 sends `Range` only in its first playlist request. Recognizing that was built and dropped, because the real VLC showed no fault without it: reopened after about three segment durations, it caused no miss in three runs, with either playlist.

Tests: `TestFFmpegReopenedAfterAnEndedPlaylistLosesNoSegmentBeforeItsFirst`, `TestReopenedFFmpegLosesNoSegmentBeforeItsFirst`, `TestKnownIssueReopenedPlayerOtherThanFFmpegCountsMisses`.
