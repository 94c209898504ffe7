# Get on a poster did not undo Remove of its directory

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. The poster stayed removed, so the member stayed partial, and the film was called "Skipped".

**Cause:** Skip spares the artwork, and Get used the same list.

**Fix:** Get includes it, and a removed film is called that.

**Test:** `TestFilmKeepsItsPositionThroughARenameAndItsPosterThroughRemoveAndGet`.

**Cost:** None.
