# One command under a fast clock later lost a removal from a group

A model that tested the operator's tools and wrote none of the code found it. One command before the backup ran a day ahead. The recovery missed a juror's removal, the operator removed another, and the first juror got the screeners without any alert.

**Cause.** Until the clock reached that sequence, both directories counted up by one. The two removals got the same number, which identifies a restriction in the history.

**Fix.** If the clock gives it no new number, `recover` skips a random distance of 2^20 to 2^21. Taking the servers' time was rejected: no server may answer, and theirs can be as wrong. Skipping always would put every recovery up to 35 minutes ahead of right clocks.

**Test.** `TestRecoveryKeepsAMissedRemovalWhileTheSequenceIsAheadOfTheClock`.
