# A restart with numbers from the clock counted false misses

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** With `-hls_start_number_source epoch -hls_list_size 1`, a restart of ffmpeg lost nothing, and viewers counted 24 misses.
- **Cause.** A jump of up to 64 was taken for a lagging cache, unless the playlist had become shorter. One of a single entry cannot.
- **Fix.** For such a playlist the bound is three.
- **Cost.** None.
- **Test.** `TestRestartWithHigherNumbersAndOneEntryCountsNoLoss`
