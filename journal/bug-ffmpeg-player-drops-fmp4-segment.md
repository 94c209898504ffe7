# ffmpeg dropped an fMP4 segment after each restart of the encoder

A model that tested the clients and wrote none of the code found it. As a player, ffmpeg 5.1 decoded 800 of 900 frames, and nothing was counted. It ignores a discontinuity, and discards samples whose decode time precedes that of the previous fragment.

The window now keeps an offset that grows at each such discontinuity, and adds it to the `tfdt` boxes for a `User-Agent` of ffmpeg. Other players get the encoder's bytes.

Cost: one copy of each segment for that player. The offset does not survive a restart of Pollen, and is not applied to WebVTT.

Test: `TestFFmpegDecodesEveryFrameAfterTheDecodeTimeGoesBack`.
