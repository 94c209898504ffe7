# Finding tests that fail now and then

## Problem

CI refuses a change for one failed test of about 3,000. A test that fails once in 200 runs passes every run of its author, and a few dozen of them fail every fifth run of CI.
The simulated histories alone take 30 minutes of CPU time, so repeating the whole run finds little on 4 cores.

## Options

All figures are real runs on 4 cores of a busy machine.

| Option | Outcome |
|---|---|
| Read the new tests for sleeps and assumed orders | Nothing, in about a third of them. Their waits are conditions |
| Run 10 test programs at once, with `GOMAXPROCS=32`, with and without `-race` | 2 failures in about 3,500 tests, for 25 minutes of CPU time. Most of that goes to tests in virtual time |
| **Inject delays, and run only the tests in real time** | 5 different failures in about 7,500 tests, for 20 minutes of CPU time. One of them had also failed under load alone, and now did in 2 of 15 runs |

## Injected delays

A build overlay makes `sync.Mutex.Lock` call a function of the runtime with its caller's address. That counts the calls of each address in periods of 2 s, and sleeps at the n-th with a probability of 1 / (12 + 2n),
for up to 20, 60 or 120 ms. So a lock that is taken once at a start is often delayed, and a hot one costs little. In a `synctest` bubble it yields instead. Child processes inherit the setting.
A sleep takes no CPU time, so a dozen programs run side by side.

## What failed

| Test | Cause | In |
|---|---|---|
| `TestRecordIsUnknownWhileTheOnlyRunningReplicaHasNotCaughtUp` | [A link took over 2 s of real time](bugs/slow-load-uses-up-the-link-timeout.md) | The test; its traces showed a bug of the product |
| `TestSeparateCoordinatorAnnouncesTheRestartOfAnOrigin` | [Two goroutines at a server's start](bugs/early-origin-restart-is-not-announced.md) | The product |
| `TestSecondProcessOfAMovedNameWaitsForTheFirst` | [A moved origin started twice](bugs/moved-origin-starts-twice.md) | The product |
| `TestBuildThatCrashesAfterItsTrialIsRolledBack` | [A rollback during another member's trial](bugs/rollback-fails-another-members-trial.md) | The product |
| `TestAmendmentsWaitForTheBudgetButRevokeAtOnce` | The base catalog and its first amendment could be offered as one | The test |
| `TestFileIDSurvivesEverythingButACopy` | Another test's mount namespace kept the exFAT volume mounted after `umount`. The first guess, a slow exit of the FUSE process, did not show in 40 tries; `unshare -m` showed this one at once | The test |
| `TestFFmpegFetchesSegmentsThatLeftThePlaylistWhileItWasBusy` | It searched ffmpeg's log for "404", which a pointer contained | The test |
| `TestPageShowsTheFMP4SegmentAfterADiscontinuity` | It encoded each segment at its publication, slower than real time | The test |
| `TestHeapAndStoredBytesForEachMemberAreBounded` | Its members gave up on their patch after 5 s (14 of 14 runs with `-race` and 3.5 processes on a core), and the heap was read while connections closed | The test |
| `TestMemberPage`, `TestRun/viewing` | The download ended before the step that needs it | The tests |

## What remains

Some tests need a machine that keeps up with real time. With several runnable threads on every core, the Chromium tests of `live/broadcast` showed no picture within a minute, and
`TestMembersBehindKernelNATTradeDirectly` and `scenarios/check-crashes.toml` missed their deadlines. [One failure of `TestOutageHistories`](bugs/pair-omits-a-swap-in-an-outage.md) is still untraced.

So is one of `TestEveryCommandCanBeKilledAtAnyWriteAndRepeated`, in which a traced command ended early. It passed 21 further runs on 3 saturated cores, 4 of them with injected delays and 1 with `-race`, and now logs how that command has ended.
Reading its tracer, the locks, the markers and the search for a port gave no cause. `TestTakedownSettlesTheOpenSwapsOfCompleteMembers` failed once at a load of 15 for each core, when one member started 4 s late and the two never traded; it passed the next 12 runs.
In one run of `TestShopIsLinearizableWhileServersAndTheBucketFail`, the paused shop had ended before its SIGCONT. Only SIGKILL ends a stopped process, and that test's program ends no thread that could send its `Pdeathsig`. A kill from outside would explain this and the traced command, but is a guess. The test now reports how the shop has ended.

`TestSecondRestoreOfOneBackupIsStillUnconfirmed` failed in 38 of 60 runs under Wine on a quiet volume. The host gave a later ledger the inode of the one that was backed up, and Wine reports that as the file index, without the sequence number of NTFS. On Windows the test now keeps that inode in use, and passes 60 of 60. Its assertions are unchanged.
