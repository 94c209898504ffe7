# A request with `getCaptionInfo.sec` got no subtitles

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** No header `CaptionInfo.sec`, which older Samsung televisions are reported to need. No television was available.
- **Cause.** The tracks were only in the listing.
- **Fix.** The header names the default track, or the first.
- **Test.** `TestTelevisionGetsOnlyPublicFilms`
