# An interrupted erasure was never completed

A model that tested 0.5.0 and wrote none of the code found it. After one 503 for the deletion of the old snapshot, no repetition deleted it, so the address stayed readable. Two testers found it.

**Cause:** a transaction without a change returned before that step.

**Fix:** every writer deletes old snapshots before its action. An erasure, even a repeated one, reports a failure.

**Test:** `TestNextCommandCompletesAnErasure`.

**Cost:** One listing for each command that signs.
