# A queued pack's missing table made every unknown film unavailable

A model that tested 0.5.0 and wrote none of the code found it. A withdrawn film of another pack answered 503 after 30 s, and `files url --wait` never ended, also for a film of the queued pack.

**Cause:** any missing table made the answer unknown, and only the library requested tables.

**Fix:** only a pack that can have the path counts, and a reader that lacks a table requests it.

**Test:** `TestMissingFileTableAffectsOnlyItsOwnPack`.

**Cost:** None.
