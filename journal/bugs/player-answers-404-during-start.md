# The player answered 404 while the member started

A model that tested 0.5.0 and wrote none of the code found it. About 1% of the waiting `files url --wait` commands ended at each restart.

**Cause:** the page listens before its first peer exists.

**Fix:** a profile with a member answers 503 until then, and the command also follows the member to another port.

**Test:** `TestPageRequestsTheLibraryWithATokenThatEndsWithTheProcess`.

**Cost:** None.
