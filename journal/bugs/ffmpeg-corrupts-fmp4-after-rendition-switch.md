# ffmpeg decoded only the first of several fMP4 renditions

A model that tested the clients and wrote none of the code found it. When a member got two segments in the lower rendition, ffmpeg 5.1 showed a frozen or corrupt picture for their 8 s, and nothing was counted.

Its demuxer ignores every `moov` box but the first, so the decoder kept the first rendition's parameter sets. An encoder that restarts with another picture size has the same effect.

ffmpeg now gets the parameter sets in the first sample of each segment, as VLC did. That alone left H.265 corrupt, so they are also read from `hvcC`. VLC gets those too, and keeps its discontinuity between H.265 renditions.

Cost: one copy of each segment for that player. Renditions that differ in time base or audio format are not converted.

Test: `TestFFmpegDecodesEveryFrameAfterThePictureSizeChanges`.
