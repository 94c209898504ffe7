# Get first did nothing for a film of a later pack

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. Its row said "first", and nothing arrived until the earlier pack was complete.

**Cause:** the preference ordered only the files within a pack.

**Fix:** the earliest pack that lacks such a file takes the turn, after any that is played and unless nobody supplies it. A queued film now has the button.

**Test:** `TestGetFirstTakesAFilmOfALaterPackFirst`.

**Cost:** The member's choice can delay an earlier deadline.
