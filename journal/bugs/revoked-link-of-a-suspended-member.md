# A link that was confirmed as revoked kept working after Ctrl-Z

A model that tested 0.5.0 and wrote none of the code found it. `pollen screens revoke` printed "Saved", and the resumed member served whole films under the former link.

**Cause:** the command took a stale status file for a stopped member, and edited a file that the running switch never reads again. The same held during a trial start, when the switches run without a peer.

**Fix:** the command edits the files only while it holds the lock of the state and `screens.lock`, which a process holds for as long as it has the switches in memory. Otherwise it fails and says why.

**Test:** `TestScreensOfAProcessAreNeverChangedThroughTheirFiles`.

**Cost:** One more lock file. A start within the milliseconds of the command fails as if another process ran.
