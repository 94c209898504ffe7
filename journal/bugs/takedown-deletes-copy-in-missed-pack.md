# A takedown deleted a copy in a missed pack

The model that fixed [a related bug](missed-takedown-deletes-moved-film.md) found it with a unit test. A recovery missed a pack with a copy of a film, and the film's first pack was scheduled to expire. Once the missed pack was published as a new version, the takedown still had the film.

**Cause.** After a lost version, any file with a signed digest counted as the renamed film, even in a pack outside the paths.

**Fix.** That rule now applies only in a pack that the paths overlap. It has no known cost.

**Test.** `TestPendingTakedownSparesACopyInAMissedPack`.
