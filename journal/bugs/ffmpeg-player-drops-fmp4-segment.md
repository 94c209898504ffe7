# ffmpeg dropped an fMP4 segment after each restart of the encoder

A model that tested the clients and wrote none of the code found it. As a player, ffmpeg 5.1 decoded 800 of 900 frames, and nothing was counted. It ignores a discontinuity, and discards samples whose decode time precedes that of the previous fragment.

The window now keeps an offset that grows at each such discontinuity, and adds it to the `tfdt` boxes for a `User-Agent` of ffmpeg. Other players get the encoder's bytes.

Cost: one copy of each segment for that player. The offset is not applied to WebVTT.

A model that tested this fix and wrote none of the code found the same loss at a later restart of the member, where the offset began again at zero. The file `playback-timeline` now keeps the offset and the end time. That costs one write without a sync for each fMP4 segment.

Tests: `TestFFmpegDecodesEveryFrameAfterTheDecodeTimeGoesBack`, `TestTimelineContinuesAcrossARestart`.
