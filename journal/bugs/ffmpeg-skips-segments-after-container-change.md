# ffmpeg decoded nothing after a change of container, uncounted

A model that tested the clients and wrote none of the code suspected it. With real processes, a standby whose encoder wrote fMP4 took over from a primary with MPEG-TS, or the reverse. ffmpeg 5.1 fetched every later segment and decoded none, and all counted as on time.

ffmpeg chooses its demuxer once. The page gets `410 Gone` at a change of format and restarts its player, but other players got the new playlist.

ffmpeg is now redirected to an address that names the container, and reloads that one. It gets `410 Gone` once the container differs, so it stops with that message, and plays when it is opened again. Remembering the container in the window was rejected: that cannot tell two players apart, and is lost at a restart.

Cost: one redirect when ffmpeg opens a playlist. Playback does not continue by itself, which would need a remuxer. Players with another `User-Agent` are served as before.

Test: `TestFFmpegStopsAtAChangeOfContainerAndCanBeReopened`.
