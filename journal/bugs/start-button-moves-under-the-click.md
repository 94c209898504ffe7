# The click on Start download was lost after a corrected location

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. The layout moved between the press and the release.

**Cause:** the event `change` comes with the press, and cleared the error above the button.

**Fix:** the page follows `input`.

**Test:** `TestStartButtonStaysWhileItTakesTheFocusFromACorrectedLocation`.

**Cost:** One local request for each key.
