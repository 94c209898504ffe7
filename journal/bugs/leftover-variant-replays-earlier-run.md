# A leftover variant replayed an earlier run

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** ffmpeg was restarted without its higher variant. Viewers played the earlier run in 5 of 9 segments.
- **Cause.** Variants were matched by media sequence alone.
- **Fix.** A variant is left out if its playlist and its segment are much older than the lowest one's. Without `Last-Modified`, it is left out if its playlist has not changed since an earlier segment.
- **Cost.** Without that header, the first segment has no earlier one to compare with.
- **Test.** `TestLeftoverVariantIsNotBroadcast`
