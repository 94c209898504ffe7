# A missing entry counted as the end of the log

A model that tested 0.5.0 and wrote none of the code found it. With entry 16 of 24 lost, `lookup` printed a revoked invitation, and `invite` issued a number again and wrote into the gap.

**Cause:** a gap showed only within one batch of 16 reads.

**Fix:** [the check for lost entries](../lost-log-entries.md).

**Test:** `TestMissingOrDamagedObjectIsAnErrorUntilItsRepair`, `TestReloadNoticesLostAndReplacedEntries`.

**Cost:** One listing when a log is opened, and a listing and a read before each write.
