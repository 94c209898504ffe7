# An origin deleted the files that `publish` had just signed

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. With the log in a bucket, it got the copy's lock before the new entry, and pruned the copy to the former version.

**Cause:** its check for a newer version read only a local log.

**Fix:** it also reads the log's bucket once it has the lock.

**Test:** `TestOriginKeepsTheFilesOfAVersionThatOnlyTheBucketHasYet`.

**Cost:** One request for each copy.
