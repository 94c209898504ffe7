# After an outage's rollback, a member downloaded the build again

- **Found by** the first simulated build that fails in its probation. The audit reported pieces lost in a restart.
- **Cause.** A build deleted its own download at its first start. After a rollback without a failure, the member waited up to 2 minutes for a cohort, and the origin sent another copy.
- **Fix.** The download stays until the probation ends.
- **Test.** `TestBuildIsTriedAgainOnlyAfterARollbackWithoutAFailure`. Half of the good and crashing releases of `TestUpdateHistories` are now rolled back.
- **Cost.** The compressed build takes its space for some seconds longer.
