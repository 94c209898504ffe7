# `verify` left out a pack with a damaged header

A model that tested a member's files and wrote none of the code found it. It exited with 0 although that pack's film was damaged too.

A version without an intact header was omitted silently. If it is a pack's newest, that is now a problem in the report. So is a missing empty directory, which a scan restores. Tests: `TestVerifyFailsForADamagedHeader`, `TestDeletedEmptyDirectoryIsReportedAndRestored`.

**Cost.** None is known; none was measured.
