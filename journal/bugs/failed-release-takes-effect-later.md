# A failed `release --yes` took effect with the next command

A model that tested 0.5.0 and wrote none of the code found it. Offline, it exited with 1. `--hold` was then refused, and an unrelated `invite` released the film.

**Cause:** the key was stored and logged whether or not a server could get it.

**Fix:** if no server answers, and none has run from the directory, it refuses before it stores anything. Where one has, the release stands, as that server reads the key at its start, and the message now says so.

**Test:** `TestReleaseThatReachesNoServerChangesNothing`.

**Cost:** A server that only polls the bucket cannot be sent a release by `--yes` while it is unreachable; `--at` still works.
