# Overlapping releases lost a key

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** Two `release --yes` ran while no server answered. The server later sent only the second key.
- **Cause.** Each rewrote `released.keys` from what it had read at its start.
- **Fix.** The file is reread and written under a lock of its own, because a release must work without `private` and during a publication.
- **Test.** `TestOverlappingReleasesKeepBothKeys`
