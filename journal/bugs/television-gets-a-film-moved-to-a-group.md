# A television got a film that had moved into a group's pack

A model that tested 0.5.0 and wrote none of the code found it. Its former address served the film until somebody listed the library.

**Cause:** the scope was checked for the pack in a stale snapshot, while the bytes came from whichever pack had them now.

**Fix:** `playback.File.IsPublicOnly` hides restricted packs from every read, so the check is on the pack that supplies the bytes. The check in the writer is deleted.

**Test:** `TestPublicReaderEndsWhenItsPackIsRestricted`.

**Cost:** None.
