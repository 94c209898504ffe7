# "Resume at" was lost when a correction renamed a film

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. A phone's Back also left the library instead of closing the film.

**Cause:** the position was stored under the path alone, and the dialog had no history entry.

**Fix:** it is stored under the contents too, and the dialog has an entry.

Positions are in the browser, so a restart on another port lost them too. The member's page now merges them with a copy in the profile, when it loads and every 5 s after a change. A cookie would span ports, but every local server would receive it.

**Tests:** `TestFilmKeepsItsPositionThroughARenameAndItsPosterThroughRemoveAndGet`, `TestPositionOutlastsAChangeOfThePort`.

**Cost:** a new, expendable file, and one small synced write every 5 s while a film plays. The browsers of one computer share their positions. Phones keep theirs only in the browser.
