# Subtitles that had not arrived froze a ready film

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. It stood at 0:00 without a message, with a video-only edition and a paused download.

**Cause:** a video element does not play while its track loads.

**Fix:** the page fetches the subtitles itself, gives the track its source afterwards, and says so after 2 s.

**Test:** `TestFilmPlaysWhileItsSubtitlesAreMissing`.

**Cost:** Subtitles are converted twice.
