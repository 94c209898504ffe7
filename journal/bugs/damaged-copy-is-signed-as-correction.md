# `publish` from a bucket signed a damaged local copy

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. One bit of the copy had flipped. The next publication listed the film as changed, and every member replaced its intact one.

**Cause:** a file whose size, time and entity tag matched the index was reused unread.

**Fix:** it is hashed first, and downloaded again if it differs from the index. Comparing the built table instead would save that read, but the embargo checks and the question would already have taken the damage for a change.

**Test:** `TestDamagedCopyOfAnObjectIsNeverPublished`.

**Cost:** A correction from a bucket reads each unchanged file twice.
