# A silent origin without a pack counted as confirming its lower share

A model that read 0.5.0 and wrote none of the code found it. With only a live stream, an added origin could use its share while a cut-off one still sent at the former.

**Cause:** silence and the absence of a pack were taken as proof that no origin ran.

**Fix:** the command also needs the record that no server has run from the directory or answered it.

**Test:** `TestRaisedShareAwaitsASilentOriginOnceAServerHasRun`.

**Cost:** After a rehearsal, an added origin waits for the lowered one's answer, as it does with a pack.
