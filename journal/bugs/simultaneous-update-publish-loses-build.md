# Two simultaneous `update publish` commands deleted each other's builds

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. Both succeeded, and the origin lacked the offered build.

**Cause:** the import and the clean-up ran outside any lock.

**Fix:** one lock covers the import, the entry and the clean-up.

**Test:** `TestSimultaneousPublicationsKeepTheOfferedBuilds`.

**Cost:** None.
