# A rolled-back log in a bucket issued a member number twice

A model that tested 0.5.0 and wrote none of the code found it. A disk image from before an invitation was moved to a bucket, and the next invitation got the same number. The manual listed the same outcome after a bucket's own rollback as a limit that no program could remove.

**Cause:** only a local log used the markers outside the disk. The limit's argument overlooked that a writer need not continue a range.

**Fix:** every writer continues only a range whose marker it holds. A move without the epoch's marker first starts an epoch. Epoch markers for buckets were rejected: each change of machine would make every member offer its catalog.

**Test:** `TestMovedImageStartsAnEpochAndARange`, `TestRolledBackBucketWithoutAWitnessReusesNoMemberNumber`.

**Cost:** With a bucket, the first invitation after a reboot or after another machine's starts a random range, so numbers are no longer consecutive.
