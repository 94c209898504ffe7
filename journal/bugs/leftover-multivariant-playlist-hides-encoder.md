# A leftover multivariant playlist hid the encoder

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The directory had a rehearsal's `index.m3u8` and `low.m3u8`, and the encoder wrote only `high.m3u8`. Nothing played, and nothing warned.
- **Cause.** The ingest followed the lowest listed variant, whether or not it was written.
- **Fix.** A listed file that is not written while another variant gets two segments is ignored, with a warning.
- **Failed attempt.** Comparing with the newest variant alone [dropped a late audio playlist](leftover-audio-playlist-stops-broadcaster.md).
- **Cost.** The stream starts one segment later in that case.
- **Test.** `TestStoppedLowestVariantDoesNotHideTheEncoder`
