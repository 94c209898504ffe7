# A restart counts misses for a paused page (open)

- **Found by** a model that tested live playback and wrote none of the code.
- **Symptom.** The page had been paused for 75 s when Pollen restarted. One or two segments that were on time were recounted as missed.
- **Cause.** A paused hls.js stops fetching once its buffer is full, and the page reports a skip only after the segment's playing time. A restart counts the segments in between as lost to an open player.
- **Why it stays.** The viewer does not tell its players apart. Excusing unfetched segments while a page is paused would hide the real misses of a second tab, or of VLC beside the paused page.
  A fix needs a delivery record for each player, which was not built.
- **Test.** `TestKnownIssueRestartCountsMissesForAPausedPage` is an expected failure.
