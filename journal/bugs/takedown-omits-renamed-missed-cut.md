# A takedown omits a cut that missed versions renamed

The model that fixed [a related bug](missed-rename-empties-takedown.md) found it with a unit test. A recovery misses a new cut and then its rename, and the operator takes the film down under the former name. After the merge, the takedown lacks the cut and counts as complete.

**Cause.** Only the record between the two versions links the files, and it cannot be rebuilt.

Following the signed digests, which fixes a missed rename alone, does not help: the cut has neither the path nor the digest.

**Fix.** The takedown keeps `MayLackFiles` if one of its files left the pack across a lost version that also added a file outside its paths. Deleting that file would be a guess. The cost is a needless repetition if the added file is another film.

**Test.** `TestTakedownIsUnconfirmedIfMissedVersionsMayHaveRenamedACut`.
