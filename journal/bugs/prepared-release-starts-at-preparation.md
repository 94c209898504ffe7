# A prepared release started at its preparation

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The files were published, and their deadline was set two days later. Seconds into the release, the dashboard expected nobody else to join and said "behind".
- **Cause.** Unchanged files kept their time of publication along with their version.
- **Fix.** A new deadline that has not passed replaces that time. The dashboard follows unless members have already reported on the pack.
  The pack record keeps the first time, because it decides which files a scheduled takedown covers.
- **Cost.** Moving the deadline of a running release restarts the plan of assist, as a correction does.
- **Tests.** `TestNewDeadlineRestartsTheReleaseButNotTheHistoryOfItsFiles`, `TestNewDeadlineStartsAReleaseThatNobodyHasJoined`
