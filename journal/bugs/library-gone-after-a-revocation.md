# The library vanished when a member was revoked or replaced

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. Its posters went blank, although the films were on the disk.

**Cause:** playback ended with the peer.

**Fix:** the page then reads the finished files from the disk, under the takedowns that the member knows. Other screens stay off.

**Test:** `TestPageNamesATakenDownFilmAndPlaysTheOthersAfterARevocation`.

**Cost:** None.
