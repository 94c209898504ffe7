# A film with AC-3 played without sound and without a hint

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. An unsupported picture got one.

**Cause:** a browser reports no error for it.

**Fix:** after 3 s without a decoded audio byte the page says so. It cannot tell that from a silent film, and says that too. Only Chromium was tried.

**Test:** `TestFilmKeepsItsPositionThroughARenameAndItsPosterThroughRemoveAndGet`.

**Cost:** None.
