# Several statements of the page were missing or garbled

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. The closed sharing section did not show that sharing was on, the setup did not warn that a second computer stops the first, a wrong limit scrolled to the top, an outage blamed the member, a takedown named no film, a replaced small film was "removed", the open chooser kept stale sizes, and refusals read "because This link… again..".

**Cause:** wording and placement.

**Fix:** each is corrected.

**Turning off.** A phone played its buffer after sharing was turned off, because a closed port looks like a restart, through which it must play on. That was first listed as a limit. The switch now refuses every link for 3 s before it closes the port, so turning it off takes that long. `TestTurningOffRefusesTheFormerTokenBeforeItClosesThePort`

**Test:** `TestPageReadsSettingsAsMembersTypeThem`, `TestPageShowsACodeForOtherDevices`, `TestSmallFilmWhoseOriginalIsReadyIsListedAsReplaced`, `TestOpenChooserFollowsTheDownloadAndKeepsItsSelection`.

**Cost:** None.

**Empty directories.** A replaced small film, like any removed file, left its directory. A removal now ends by deleting each empty directory that has a removed file and no selected one. A load created every directory of the table, and now creates only those with a selected file. `TestDirectoryExistsOnlyWhileItHasASelectedFile`
