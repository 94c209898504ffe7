# The dashboard took the gap in version numbers after a recovery for versions

- **Found by** a model that tested the documented limits and wrote none of the code.
- **Symptom.** After `recover` and any publication, the next deadline hung the dashboard for good, and `serve` ignored SIGTERM. Every takedown lost its file names, and listed all members as unconfirmed.
- **Cause.** A recovery continues the version numbers at the time in milliseconds. `FindRequirement` counted from 1 to about 1.8e12 under the dashboard's mutex. `FindFiles` took the first skipped number for a lost record, which may have any file.
- **Fix.** Both read only the stored records. A record after a jump names the version before it, so a skipped number and a lost version differ by a recorded fact. No other loop counts versions.
- **Not chosen.** Ignoring all gaps would omit the audience of a version that the log has really lost. The size of a gap does not tell either, since a lost version can precede the jump.
- **Test.** `TestNumbersThatARecoverySkipsAreNoLostVersions`, `TestVersionThatARecoveryHasLostMayHaveAnyFile`
- **Cost.** An optional field of the pack record. A jump that 0.5.0 has published lacks it. A second model showed that this kept the bug after an upgrade, so the jump of the last recovery also counts as skipped if the log has never taken in a catalog without its entries (`TestRecordWithoutItsPredecessorFollowsOnlyAWholeLog`). The next recovery records that. After any other jump of 0.5.0 the log cannot tell, so takedowns name their files but list every member.
