# A restart counted misses for a paused page

- **Found by** a model that tested live playback and wrote none of the code.
- **Symptom.** The page had been paused for 75 s when Pollen restarted. One or two segments that were on time were recounted as missed.
- **Cause.** A paused hls.js stops fetching once its buffer is full, and the page reports a skip only after the segment's playing time. A restart counts the segments in between as lost to an open player.
- **Fix.** A paused page marks each request, and such a request does not keep a player open. After four target durations the page thus counts as closed, and until then it still fills its buffer.
- **Rejected.** Excusing unfetched segments whenever a page is paused would hide the real misses of a second tab, or of VLC beside the paused page. Their requests have no mark, so they still count.
- **Cost.** A page that resumes while Pollen is down is treated as one that is opened then: the segments that it declined to fetch stay on time.
- **Test.** `TestRestartCountsMissesOnlyForAPlayerThatIsNotPaused`.
