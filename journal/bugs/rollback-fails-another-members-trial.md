# A rollback during another member's trial was recorded as a failure of the build

- **Found by** a model that ran the tests with [injected delays](../intermittent-failures.md): `TestBuildThatCrashesAfterItsTrialIsRolledBack` failed once.
- **Cause.** Two members share one program. The first had accepted a build and rolled it back, while the second began its own trial of the program's path. That ran the former build, which confirmed no new version,
  and the second recorded a permanent failure. A rollback for an outage must record none, so a good build could be refused for good.
- **Fix.** The failed trial of a build that another process has accepted counts only if the program's path still starts that build.
- **Test.** `TestRollbackByAnotherMemberDuringATrialIsNoFailure` fails without the fix.
- **Cost.** One query of the program's version after such a failure.
