# "Resume at" was lost when a correction renamed a film

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. A phone's Back also left the library instead of closing the film.

**Cause:** the position was stored under the path alone, and the dialog had no history entry.

**Fix:** it is stored under the contents too, and the dialog has an entry. **Not fixed:** positions are in the browser, so another port loses them (`TestKnownIssuePositionIsLostWithThePort`). A cookie would span ports, but every local server would receive it.

**Test:** `TestFilmKeepsItsPositionThroughARenameAndItsPosterThroughRemoveAndGet`.

**Cost:** None.
