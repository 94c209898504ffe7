# With separate audio, a change of container froze ffmpeg

- **Found by** a model that tested the live fixes on the real programs and wrote none of the code.
- **Symptom.** ffmpeg kept running and decoded 577 of 1800 frames. Every segment counted as on time.
- **Cause.** [The earlier fix](ffmpeg-skips-segments-after-container-change.md) relies on a redirect, which ffmpeg keeps only for the URL that it opened, not for the playlists of tracks.
- **Fix.** For ffmpeg, each URI of the multivariant playlist names the container.
- **Cost.** ffmpeg must be opened again, as with multiplexed audio.
- **Test.** `TestFFmpegIsRefusedEachTrackAfterAChangeOfContainer`.
