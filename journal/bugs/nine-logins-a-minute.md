# The page checked nine passwords in a minute

A model that tested 0.5.0 and wrote none of the code found it. The manual promises five.

**Cause:** a bucket of five tokens refilled during the same minute.

**Fix:** each address has five slots, and each slot admits one login a minute.

**Test:** `TestLoginsAreLimitedForEachAddressAndInAll`.

**Cost:** After five quick attempts the wait is a minute instead of 12 s.
