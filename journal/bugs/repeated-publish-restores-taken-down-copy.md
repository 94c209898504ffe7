# A repeated `publish` put a taken-down film back into the origin's copy

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. The origin never deleted it again.

**Cause:** the command committed every file of the version, and the origin prunes only after a change.

**Fix:** the command commits the same files that an origin keeps.

**Test:** `TestPublicationRestoresNoCopyOfATakenDownFile`.

**Cost:** None.
