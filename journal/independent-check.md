# Independent check

This is a model's review: each reviewer was a language model that had written none of the product. No person has audited
the code.

## Method

There were two checks, by different model instances. Each listed what the README and `docs/` promise, read the code, and
recorded what real processes sent and received under faults. The second read every change to the storage, trading, origin
and live packages since commit 3e64928. It ran on 10 cores of an AMD EPYC machine, up to five swarms at once.

```sh
bin/pollen-lab run scenarios/check-crashes.toml --seed 9301   # or any other scenario
scripts/exercise.py bin/pollen /tmp/exercise 9301 [OLDER_POLLEN]
scripts/exercise_embargo.py bin/pollen /tmp/embargo 9301
```

No script shares code with the product or the audit. In a lab mode that has since been removed, `observe.py` compares every visible output
file with the source, polls each status file and HLS endpoint, and reads the kernel's counters. Afterwards it computes
each pair's balance from what the two sides *received*, by their traces. It takes the fault times and the budget's window
from the lab.

`exercise.py` runs `pollen serve`, a broadcast and 24 members without the lab. It publishes four corrections, revokes a
member, and kills the server, the broadcaster and, 86 times, a member. Of those kills, 20 also damage one copy of the
ledger, 12 delete the live spool and 4 delete the state directory. Three disks fill up, two members start with a copy of
the files, and one has its own file under a name of the pack.

A deliberately broken build failed the checks of the pair bound, the budget, late segments, unreported segments and
members' own files. The checks of the trade rule failed on falsified traces.

## Promises

These are the results on commit 183e014, from 17 runs with new seeds. Every run is listed, and none was repeated.

| Run | Seed | Members | Honest members complete | Result |
|---|---|---|---|---|
| `check-crashes` | 9301 | 40 | 30 of 30 | Passed |
| The same, 50% behind port-preserving and 10% behind symmetric NAT | 9302 | 40 | 29 of 30 | Passed |
| The same, `members=150` | 9303 | 150 | 112 of 113 | Passed |
| `check-origins` | 9301 | 48 | 42 of 42 | Passed |
| `check-rollback` | 9301 | 24 | 24 of 24 | Passed |
| `check-disks` | 9301 | 24 | 24 of 24 | **Failed the pair bound** |
| `every-fault` | 9301 | 60 | 57 of 60 | Passed |
| `pair-crash`, `pair-crash-large-pieces` | 9301 | 2 | 2 of 2 in each | Passed |
| `check-live` | 9301 | 30 | 26 of 26 | Passed; 98.6% on time |
| The same, `members=100`, `origin.budget=2MB/s` | 9304 | 100 | 87 of 88 | Passed; 99.2% on time |
| `live-faults` | 9301 | 60 | No pack | Passed; 100% on time |
| `exercise.py` | 9301, 9302, 9305 | 24 | 23 of 23 in each | Passed |
| The same, upgrading from 3e64928 | 9303, 9304 | 24 | 23 of 23 in each | **9303 failed the import check** |

"On time" counts only the segments for which the viewer was online from publication to deadline.

| Promise | Verdict | Evidence |
|---|---|---|
| Integrity | Held | 456,904 readings of files under their real names equalled a published version; 4,076 openings of a store lost no piece |
| Pair bound | Held unless both ledgers lose the same swaps | At most 2 in 956,373 checks outside `check-disks`. There it was 4 by blocks received and 5 by blocks sent, always in a pair that was rolled back on both sides within 2 s |
| Budget | Held | The fullest window used 98.9% |
| Live order | Held | 3,706 segments fetched: in order, listed by the deadline and identical at all viewers; in `exercise.py` also identical to the encoder's. None of the 663 missed ones was listed, and no running viewer skipped one |
| "Complete" is true | Held | 24,489 reports matched the files |
| 90% complete | Held | 95% to 100% in each run |
| Trade rule | Held | 570,166 halves were agreed and requested; none of 661,390 requests was for a held piece |
| Members' own files are unchanged | Held | 245 comparisons, and hard-linked, symbolically linked and read-only copies across a correction |
| State written by 3e64928 opens whole | Held | The operator directory, invitations and 40 downloads at 19% to 48% continued, with no piece lost |
| Revocation reaches a running swarm | Held | The member exited within 10 s in each of five runs; after 0.9 s when timed |
| A killed broadcaster's stream ends | Held | After 121 s for viewers; off air after 572 s for others, including a restarted and a new member |
| Other web pages cannot use Pollen's | Held | 5 invalid requests were refused and 3 valid ones answered |

The linked copies, the timed revocation and the last two rows come from throwaway scripts. In lab runs, file and restart
checks stop at a member's first injected disk fault. Real power loss and clock steps were not exercised.

## Findings of the second check

| Finding | Outcome |
|---|---|
| A correction or repair wrote into a hard-linked file, and so changed the member's copy outside the output directory | Fixed: `TestCorrectionAndRepairLeaveTheMembersOwnCopyUnchanged` |
| Identical read-only files paused the member | Fixed, except on Windows: `TestReadOnlyFileIsImportedAndCorrected` |
| After a correction on a full disk, the saved catalog stayed older than the store, and every later start exited (seed 9102) | Fixed: `TestMemberRestartsWithACatalogOlderThanItsPack` |
| The origin sent data before the file table. A lone member that had lost its state fetched 1,551 of 3,671 pieces that it had | Fixed; it now fetches 8: `TestMemberWithExistingFilesAsksTheOriginForItsTableFirst`, `TestStalledMemberNamesReservedDataOnlyOnceItHasTheTable` |
| A viewer on a full disk neither played nor reported a killed broadcaster's last segments (seeds 9105, 9106) | Fixed unless the origin restarts too: `TestUnseenSegmentsOfAKilledFeedAreMissed` |
| In seed 9303, one piece of a correction's table reached only three members in 28 s, and the origin sent about 900 pieces, mostly unchanged. A member with a full copy fetched 198 of 890 | Open. Probably its holders were complete or paused, so the census saw no loss of it but counted the unchanged pieces as lost. It costs budget and time; all members completed |
| Corrections, crashes and lost spools exhausted 0 to 3 of the 231 pairs that kept their ledgers | The limit that `docs/design/protocol.md` states |

The observer had three blind spots, now closed. It missed every late segment of the broken build, because a viewer with
an empty playlist does not respond. It counted a half as repaid once it was started, and so saw a balance of 2 in
`check-disks`; the figures above are from the stricter rule, applied to the same traces. It also passed if a check never ran.

Two false alarms came from `exercise.py`: a withdrawn file that stayed after a loss of state, and a pause because a
correction had outdated a copy before its import. Pollen cannot tell either file from its user's, so the script now
expects both, for those members only.

The changes to tests, scenarios and the audit since 3e64928 are at least as strict, with three justified exceptions:

- The audit accepts an agreement on a superseded piece that was once held. Sending it still requires that it is held.
- `ChunkPlayed` takes its time just before the atomic deadline check, not after the release. The observer checks the
  release over HTTP.
- Two tests follow intended changes: a pair with one side at its limit continues, though that side sends nothing first,
  and answers may exceed the backlog limit by half.

## Repeat after the clock correction

A third model instance reviewed commit d6e0a12 and ran each check below once on it, with seed 9401, three swarms at once
on a busy machine. `check-live`, `live-faults`, `check-crashes`, `check-origins` and `check-rollback` passed, and
**`exercise.py` failed the import check**. All 145 honest members with a pack completed, none of 1,700 releases was late,
no balance exceeded 2 in 309,286 checks, and the fullest window used 98.6% of the budget.

The correction's test fails without it, and the review found no path to a late release while every clock runs. The two
clock findings come from a throwaway unit test of `Follower` and `Playout`. They are open:

- The member with a full copy fetched 385 of 1,163 pieces, 288 of them from the origin, while a stalled partner owed it
  two pieces of the file table. The probable cause is `rescueUntradablePieces`, which also offered data to a member that
  lacked the table. It now offers only the table. The author of that fix, not a reviewer, then ran `exercise.py` once
  each with seeds 9401, 9303 (without the upgrade) and 9501, and all passed. The failure was intermittent, so that is
  weak evidence.
- A stopped clock, as in a paused virtual machine, still allows late releases until the next sample, up to a minute later,
  and that sample does not correct pending deadlines. After a stop of 5 s, releases were 3 s and 4 s late. An origin's
  stopped clock delays its viewers' deadlines too.
- A viewer cannot tell an origin's loose bound from its own stopped clock, and now adopts it. A bound 5 s ahead made
  deadlines 5.1 s early until the next sample, instead of 0.1 s. That can only cause misses.

## Repeats after the punch fixes

Two further model instances each reviewed the latest changes and ran each scenario once, with new seeds.

| Commit, seeds | Runs passed | Honest members complete | Pair checks at most 2 | Late releases | Fullest window |
|---|---|---|---|---|---|
| f448d21, 9601-9610 | 9 of 10 | 223 of 224 | 369,676; **`check-disks` reached 4** | 0 of 1,831 | 98.7% |
| c60bf30, 9701-9706, without `check-disks` | 6 of 6 | 145 of 145 | 289,065 | 0 of 1,717 | 98.7% |

In `check-disks` only the audit saw the balance of 4. `observe.py` computed 2, and the difference is not explained.
The changed tests are as strict as before, except that the lab's first output line may now be its notice of a late start.

Both reviews found a fault in the discount of a member's own delay from its partners' stall timeout. These figures are
from mocks in virtual time, with a 3 s timeout:

| A late round counts for | Time to drop a free rider, with 6 s syncs | Honest pairs refused, with syncs of 1-3 s |
|---|---|---|
| One poll interval | 102-108 s | 0 of 200 |
| Also up to a quarter of the timeout | 30-36 s | 5 of 200 |
| **Also up to an eighth** | 42-48 s | 0 of 200 |

The last value was set after the second check. A member whose syncs take over 2 s is still refused by a partner with a fast disk.

## Check of the fixes for lost data and false reports

Another model instance compared every changed test between b943de2 and b638abb, repeated the reproductions of the fixed
faults, and tried other inputs of the same kinds. All runs used real processes of b638abb on 2 cores.

| Run | Result |
|---|---|
| Mutation suite | All 24 mutations were detected, and all 12 controls passed |
| `small.toml` with its original timing, seeds 1-10 | All members complete; highest balance 2 |
| `every-fault.toml` with its original timing, seeds 1, 2 and 9 | 55, 59 and 58 of 60 complete; highest balance 2 |
| Edits of 7 kinds, 8 changes of location, 2 kinds of restored backup, 3 devices on one invitation | No file was lost and no report of complete was false |
| Undoing two mistaken versions of a 64 MB pack, with restarts | 7.5 kB transferred |

The audit's residual exemption needs only one of the two losses to be undetected. That is necessary, because a member with a
known loss trusts a partner whose record seems complete. In the swap model, with both ledgers rolled back, the balance passed 2
in 384 of 4,000 histories if one rollback was detected, and in none if both were. `voidUnacceptedHalves` no longer exists.

| Fault in b638abb | Evidence | Outcome |
|---|---|---|
| A correction recreates the absent output directory of a running `pollen join` and downloads the whole pack | 3 of 3 members, after a rename or an unmount, with the default state directory | Fixed: `TestCorrectionDoesNotRecreateAnAbsentStateDirectory` |
| `pollen join INVITATION` starts over if its output directory was renamed, with only a log line | 1 run; the state was inside that directory | Fixed: `TestInvitationDoesNotRestartADownloadThatHasDisappeared` |
| A finished file that is moved away for 5 s and back is transferred again | 2.09 MB for a 2 MB file; incomplete while no server is up | Fixed: `TestFileThatReturnsWhileTheStoreRunsIsImported` |
| A correction on a full disk shows 0 bytes and 0 files | 2 of 2 runs | Fixed for any store that cannot open: `TestCorrectionKeepsTheProgressOfAnAbsentOutputDirectory`, which removes the directory and fills no disk |
| The residual exemption does not require that a swap of that pair was lost, and lasts for the rest of the run | A synthetic trace with both faults before the pair's first request and a balance of 3 had no violation | Fixed: `TestExcessIsAViolationUnlessBothLostASwapOfThePair`. A pair that qualifies still keeps its higher limit for the rest of the run |

Some replaced tests asserted less than before. These tests close the gaps:

| Gap | Test |
|---|---|
| The swap model accepted any refusal after a loss | `TestLossesOnOneSideRefuseOnlyAnExhaustedPair` |
| The status tests no longer called `ReadStatus` | `TestReadStatusFollowsAPeerThatCannotReplaceItsStatusFile` |
| The audit's test of a half without an agreement after a rollback was deleted | `TestRollbackDoesNotExcuseATransferSentWithoutAnAgreement` |
| The exemption's limits could be removed with no audit test failing | `TestResidualExcessIsLimitedInSizeAndTime`, `TestRollbackOfTheTakerExcusesNoEarlierExcess` |
| No coordinator received an unknown document kind | `TestUnknownDocumentKindKeepsTheSession` |
| The metadata cache had no test of a lost revocation | `TestCatalogNeverLosesAMemberOrARevocation` |

## Check of the tests after the restructuring

Another model instance compared b638abb with dc44b80. A script listed the test functions whose numbers, comparisons or
assertion counts had changed; it does not see fixtures. The reviewer read those changes and every change to the audit, and
planted defects with `go test -overlay`. It did not repeat the whole mutation suite.

| Test | Verdict |
|---|---|
| `TestMatcherReturnsExactlyTheEligibleMembers` | **Weaker**: its members hardly filled one leaf of the product's size. A matcher that never widens its group failed 3 of 20 runs, against 14 before. With up to 64 members it fails 20 |
| `TestMemberPage` | **Weaker** since before b638abb: no wait for "complete" after a move, because the state is "unconfirmed" while the server is stopped. It now compares the files, starts the server and waits |
| `TestSlowMemberKeepsBacklogRoomForAnswers` | The same limits, but the test now raises `UnsentCount` itself. `TestUnsentCountIncludesEarlierRequestsOfTheRound` was added for the engine's part |
| `TestHoldingsDoNotChangeWhileTheEngineDecides` | As strict; it checks the store's bitmap too, and fails under its mutation |
| `TestMatcherPrefersOwnRateAndStillCrossesGroups` | Other ranges, no wider, for the product's cross-group share instead of a test's. It fails for shares of 0 and 1 |
| The live fuzz targets | The removed assertion is in `FuzzDecodedStreamHasRoundInterval` |
| The player's token and stable address | Both are in `TestPlayerNeedsItsTokenAndKeepsItsAddressAcrossRestarts` |
| `TestOnlyAnAuthenticatedServerReportsAnotherVersion` | It lost only the check of a callback that no longer exists |

The audit is stricter about the residual exemption, pieces lost after an atomic rollback, and exposure under reused swap
numbers. It accepts three things that it did not:

- An agreement to give a piece that a rollback discarded, since a handshake can reveal one. Sending it is still a violation.
- "Complete" for an older version on a restored disk that never had the newer one. That does not count towards the 90%.
- Since dc44b80, the loss of a piece that the trace calls removed on request. The audit takes the peer's word for the request.

## Check of the embargo, block tags and locked files

Another model instance checked 2c365d0, and repeated the check on f28e933. It also wrote the three fixes marked \*, which no
other reviewer has read. The fix for an immutable file came after the repeat. Runs used real processes unless called histories.

`exercise_embargo.py` follows the runbook's week, without the stream, with two servers and 12 members. It failed for a build in
which every tag matches and keys are released a minute early. Rows without a script or scenario come from throwaway scripts.

| Promise | Result on f28e933, seed 9831 |
|---|---|
| Nothing is readable before its release, or outside its group | 1,515 searches of members' disks and logs found no name or contents |
| Corrupt data is never served or delivered | After 49 overwrites of partial files and tags, 171 pieces were withdrawn, nobody was banned, and all 1,062 readings of named files were right |
| Decryption loses no piece | None in 37 kills. With 11 emulated losses of power on ext4, the origin sent 3 kB |
| Pair bound, budget, live order, true "complete" | `exercise.py` passed, and with seed 9832 so did an upgrade from e5322c3: balance at most 2, fullest window 98.8%, none of 313 releases late |
| 90% complete | The six `check-*` scenarios completed 154 of 154 honest members and `every-fault` 58 of 60, with no violation. Only the audit judged these |
| The total is never exceeded | At most 99.1%, after five kinds of restored block-level snapshot, a restored backup, an empty state directory, and an added or removed origin |
| A false claim of need earns little | On 2c365d0, one run of 60 members: the 48 fast ones, ten of them liars, got 32 extra pieces, and the 12 slow ones 392. Liars had a median stretch of 1.15 against 1.30 |

| Finding | Outcome |
|---|---|
| **A film withdrawn from one pack and published in another went out in the clear** | Fixed, like the next three ([embargo.md](embargo.md)), and the reproductions repeated |
| A copy that an earlier embargo's pattern selected opened with that key | Needs confirmation |
| With no server answering, `publish` reused a key that another machine had released | Needs confirmation |
| Two of four returning members decrypted a withdrawn film | Keys follow the catalog |
| A member's own file at a released path kept every file locked | Fixed\*: `TestOwnFileAtAReleasedPathKeepsNoOtherFileLocked` |
| The takedown of an immutable file during a correction paused the pack, in 6 of 6 runs | Fixed\*: `TestRemovalOfAnImmutableFileDoesNotPauseThePack`. Without a correction the member stays `complete`, names the file and confirms nothing |
| **`check-crashes` completed 15 of 30**, and 13 on e5322c3, against 30 on 183e014 | Fixed\*: `TestRestartEndsVerificationEarlyOnlyIfNoCoordinatorHasEvidence` |

Each restart began an [unverified](../docs/design/protocol.md#lost-ledgers) member's minute again. After one outage of the coordinators,
members that crashed every few seconds refused each other until the deadline. The first guess was a lack of CPU time, because on overloaded
cores three other scenarios failed too, and so did 183e014.

| Variant, seed 9811 | Complete, of 30 | Verdict |
|---|---|---|
| No wait at all | 30 | Confirms the cause, and widens the exception to the pair bound |
| The wait ends after 5 s without a piece, instead of without a session | 17, on busy cores | Too little |
| Every exit that a coordinator sees ends the wait | 30 | An unreachable coordinator may hold the proof of a rollback |
| **Only after 5 s in which every coordinator answered, with no further position** | 30, also with three other seeds | Chosen. The median member took 70 s, against 63 s without a wait |

The scripts for earlier faults of networks, answers and members' files passed. Those of the egress total first passed without testing
anything, because they expected the server to exit; the result above is from a version that stops it.

The allowances added to the audit and the histories since 307f965 leave the five promises as strictly checked, and are stricter overall. In 110
histories, 77% of the ledger records had no excuse for a write-off. Three things are looser or broad:

- A refusal that only one side logs needs no cause. It occurred once, in a pair that had one.
- A pair with an uneven swap may have any write-off in its ledgers, and a cause lasts for the rest of the run.
- More viewers with a lost ledger are exempt from resuming playback, but not from order and deadlines.

`exercise.py` itself accepts one more thing. A killed broadcaster may have numbered a segment that it never sent, and viewers rightly count
that as missed. The script failed on that with 307f965 too. The upgrade was run again after that allowance learned to read e5322c3's epochs.

## Findings of the first check

It ended on commit 2c229af, with 16 to 40 members in each run.

| Finding | Outcome |
|---|---|
| The dashboard kept "complete" for a member that lost files while paused or on a full disk | Fixed: `TestMemberIsCompleteOnlyIfItsLatestReportHasEveryFile` |
| One damaged byte in a ledger batch silently discarded every later batch | Fixed, later also for the length field ([ledger-loss.md](ledger-loss.md)): `TestDamagedByteLosesNoRecord` |
| A member restarted on a full disk exited instead of pausing (5 exits in one run, then 0) | Fixed: `TestOpenSucceedsOnAFullDiskAndSyncFails` |
| On a full disk `pollen status` said "stopped", without the cause | Fixed: `TestStatusIsUpdatedWhenNoFileCanBeCreated` |
| The error for a damaged ledger advised deleting all state, which refetches the pack | It now names the one file |
| The lab aborted when it corrupted a sparse file on a full disk | Fixed; `check-disks` with seed 7104 reproduced it |
| **An honest pair reached a balance of 4** when both ledgers lost the same swaps: one rolled back, the other rolled back or wiped | Open. No record of those swaps survives ([ledger-loss.md](ledger-loss.md)). The docs stated this limit only for a lying partner and now state it in full. The audit still reports it, so `check-disks` fails |
| With 60% behind NAT, a quarter misbehaving and 11 times the promised crash count, 83% completed, and none of the four behind symmetric NAT | One run; the others were at 97% or more and still progressing. In the second check 97% completed |
| A viewer's process does not report the segments that were pending when it was killed, or were published while it was down | Open, and now in `docs/manual/live.md`. They are never played |

That check missed a bug that repeated runs of the lab's own test found: a balance of 3 after one rollback, when the
restored ledger ended in an unanswered request. The reviewer read its fix, `lacksSwapsOf`, which only raises a write-off.

`every-fault.toml` and the lab test's `small.toml` were then retimed to keep rollbacks apart from each other and from wipes.
Both have their original timing again.

A false alarm: the observer's first run reported a false "complete" with 56 of 60 files. The member withdrew no piece and
the lab's final hashes matched, so the poll most likely overlapped the lab's deletion of the disks. The observer now ignores
polls after the deadline, and the report did not recur.

## The audit's exemption after a rollback

`voidUnacceptedHalves` ([audit.md](audit.md)) is strict enough for the pair bound. It needs a rollback of the giver and
an honest taker whose whole trace shows neither the agreement nor a verified block, so it cannot hide data that a partner
obtained. It did not hide the balance of 4. It is weaker than "given from its first byte", in two ways:

- It also erased the evidence of a half sent *without an agreement*, which breaks the trade rule. It now voids agreed
  halves only: `TestRollbackDoesNotExcuseATransferSentWithoutAnAgreement`.
- It does not know the age of the restored disk, so it can void a half that the restored ledger still has. This remains.

## The replaced workload of pair-crash

Commit ba1c337 replaced the workload of `pair-crash.toml`, because its crashes missed the swaps
([test-bed.md](test-bed.md)). A second model, which wrote neither version, compared them on commit ee100e9 with seeds 1
to 3. Each also ran with a deliberately broken build, in which a restarted member sends nothing to other members. All
runs used real processes, 18 swarms at once on 10 cores.

| | First workload | Replacement |
|---|---|---|
| Kills of one member that left a half sent and not repaid | 12-18 of 50 | 41-47 of 50 |
| Swaps before the first crash | 1 | 54 |
| Members complete, real build | **1, 1 and 0 of 2** | 2 of 2 each time |
| Members complete, broken build | 0 | 0 |
| Violations, broken build | 1 | **0** |

**Verdict: stricter for the pair bound, but not at least as strict overall.**

- It could not fail for incompletion. At 0.5 Mbit/s neither member is feasible, so the 90% check was off, and the broken
  build exited with status 0. Only a reader of `complete_share` would have noticed. The scenario now sets
  `require_completion`. So do `every-fault` (55 of 60 feasible) and `throughput`, which had the same gap.
- It dropped a case that the product failed. During the crashes of the first workload, the origin put about 9 pieces on
  the wire per 10 s, of a budget of 13, and about 5 arrived whole. In seed 1 the first copy was out at 117 of 120 s.
  That workload is back, unchanged, as `pair-crash-large-pieces.toml`.

A wrong guess: that 30 s of trading before the first crash, with a budget of 1.9 copies, would let a pair that never
recovers complete. It ended about 40 of 368 pieces short.

## Faults reported by users of similar tools

| Fault | Test |
|---|---|
| A stall near the end | `TestMemberCompletesWhileItsOnlyPartnerIsSuspended`\*, `TestStatusNamesTheCauseOfAWait`\*, `TestPiecesReservedByStalledSwapsAreRescued`, `TestMemberCompletesAfterAllOthersLeft` |
| A complete file of zeros | `TestChangedFileIsReportedAndRepaired`, `TestCrashAtEveryWriteOfADownloadItsCorrectionAndTheUndoing` |
| Rehashing after a crash | `TestRestartReadsNoCommittedPiece` |
| Totals reset by a crash | `TestSwapSurvivesACrashAtEveryBoundary`, `TestTornLastBatchIsDiscarded` |
| Unicode normalization, letter case, reserved names | `TestBuildListsEveryUnportablePath`, `TestDecomposedAndLongNamesArriveUnchanged`\* |
| Long paths | `TestLongNamesAndExecutablesArrive`, on Linux only |
| No peers after sleep | `TestMemberKeepsItsSwapLogsAfterASuspendAndAnAddressChange`\* |
| A clock step | `TestBucketGainsNothingFromRestartOrClockStep`, `TestChunkThatWasReadyBeforeASuspendIsMissed`. A viewer's deadlines use no wall clock, so none is stepped |
| A patched source | `TestCorruptPieceIsWithdrawnInsteadOfServed`, `TestDamagedSourceIsReportedAndNeverSent`, `TestCorruptBlockBansItsSenderDurably` |
| An overloaded home router | `TestUtilizationAndDelayInVirtualTime`, `TestLimitsRefuseTheThirdConnection`, `TestLimitCoversAllTraffic`. A real queue is only in `BenchmarkHomeRouter`, and no test counts NAT entries |
| An encoder restart | `TestEncoderRestartReusesFileNames` |
| Stalls at discontinuities | `TestSequenceNumbersAreStableAsTheWindowSlides` |
| One missing segment | `TestDelayedChunkIsMissedAndNeverPlayed`, `TestChromiumPlaysThroughAMissAndAnEncoderRestart` |

\* Added by the first check.
