# A finished film stopped while its pack had no open file table

A model that tested 0.5.0 and wrote none of the code found it. A large correction of a queued or paused pack stopped it for up to 307 s, a slow partner at a small correction for 119 s, and a move to another drive for the whole move.

**Cause:** playback read only through the open store of the published version.

**Fix:** `store.StoredFiles` reads the version that describes the files on disk, from whichever directory of a move has them, and verifies each piece. It stands in for whole files only. Keeping the former store open during the drain would have fixed one of the three.

**Test:** `TestFinishedFileIsReadFromDiskWhileTheStoreIsClosedAndItsFilesMove`.

**Cost:** A film that the correction replaces plays until the new table arrives; a takedown ends it at once. The stand-in reads the record and the preferences again every 2 s while it is used.
