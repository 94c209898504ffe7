# Independent check

This is a model's review: the reviewer was a language model that had written none of the product. No person has audited
the code.

## Method

The reviewer listed what the README and `docs/` promise, read `swap`, `trade`, `ledger`, `store`, `budget`, the live
release path, revocation and the guards of the three web pages, and ran real processes on one overloaded 32-core machine.

```sh
scripts/observe.py bin /tmp/check scenarios/check-crashes.toml --seed 7101   # or check-live, check-rollback, check-disks
```

`observe.py` shares no code with the product or the audit. During a lab run it compares every visible output file with the
source, polls each status file and HLS endpoint, and reads the kernel's counters. Afterwards it computes each giver's
balance from the *taker's* trace. It takes the fault times and the budget's window from the lab. Its checks of balances,
restarts, deadlines, segment bytes and the budget were each shown to fail on falsified input.

A second, throwaway script ran `pollen serve` with 16 members and a stream in a network namespace. It published four
corrections (edits, swapped names, a file replaced by a directory), revoked a viewer, killed members about 70 times and
the server once, counted the server's packets with nftables, and sent requests with a missing token or a foreign `Host`.

## Promises

These are the results of the repeat on commit 2c229af: the four scenarios with seed 8201, `check-crashes` with seed 8202,
60% behind NAT and 0.72 crashes per member, and the second script. Each run had 16 to 40 members and took at most 100 s.
File and restart checks stop at a member's first injected disk fault. Real power loss and clock steps were not exercised.

| Promise | Verdict | Evidence |
|---|---|---|
| Integrity | Held | 5,310 files under their real names equalled the source; 856 starts lost no piece |
| Pair bound | Held unless both ledgers lose the same swaps | At most 2 in 138,840 checks outside `check-disks`; 4 in that scenario, by the audit |
| Budget | Held | The fullest window used 98.9%; 98.4% for `serve`, with its coordinator |
| Live order | Held | 402 segments fetched: in order, listed by the deadline, identical at all viewers. None of the 110 missed ones was listed |
| "Complete" is true | Held | 5,105 reports matched the files, and 647 more across corrections |
| 90% complete | Held at the promised crash rate | 96% to 100% of honest members in each run |
| Trade rule | Held | By the audit and by reading only |
| Revocation reaches a running swarm | Held | The revoked viewer exited after 1.4 s |
| Corrections keep the member's own files | Held | 15 of 15 members passed `verify` and kept theirs |
| Other web pages cannot use Pollen's | Held | 5 invalid requests were refused and 3 valid ones answered |

## Findings

| Finding | Outcome |
|---|---|
| The dashboard kept "complete" for a member that lost files while paused or on a full disk | Fixed: `TestPausedMemberIsCompleteOnlyWithEveryPiece` |
| One damaged byte in a ledger batch silently discarded every later batch | Fixed, later also for the length field ([ledger-loss.md](ledger-loss.md)): `TestDamagedByteLosesNoRecord` |
| A member restarted on a full disk exited instead of pausing (5 exits in one run, then 0) | Fixed: `TestOpenSucceedsOnAFullDiskAndSyncFails` |
| On a full disk `pollen status` said "stopped", without the cause | Fixed: `TestStatusIsUpdatedWhenNoFileCanBeCreated` |
| The error for a damaged ledger advised deleting all state, which refetches the pack | It now names the one file |
| The lab aborted when it corrupted a sparse file on a full disk | Fixed; `check-disks` with seed 7104 reproduced it |
| **An honest pair reached a balance of 4** when both ledgers lost the same swaps: one rolled back, the other rolled back or wiped | Open. No record of those swaps survives ([ledger-loss.md](ledger-loss.md)). The docs stated this limit only for a lying partner and now state it in full. The audit still reports it, so `check-disks` fails |
| With 60% behind NAT, a quarter misbehaving and 11 times the promised crash count, 83% completed, and none of the four behind symmetric NAT | Open; one run, before the repeat. The others were at 97% or more and still progressing |
| A viewer's process does not report the segments that were pending when it was killed, or were published while it was down | Open, and now in `docs/live.md`. They are never played |

This review missed a bug that repeated runs of the lab's own test found: a balance of 3 after one rollback, when the
restored ledger ended in an unanswered request. The reviewer read its fix, `lacksSwapsOf`, which only raises a write-off.

`every-fault.toml` and the lab test's `small.toml` now keep rollbacks apart from each other and from wipes. Their checks
are unchanged, but `every-fault` has at most 8 rollbacks instead of 12. `check-disks` keeps the overlapping case.

A false alarm: the observer's first run reported a false "complete" with 56 of 60 files. The member withdrew no piece and
the lab's final hashes matched, so the poll most likely overlapped the lab's deletion of the disks. The observer now ignores
polls after the deadline, and the report did not recur.

## The audit's exemption after a rollback

`voidUnacceptedHalves` ([audit.md](audit.md)) is strict enough for the pair bound. It needs a rollback of the giver and
an honest taker whose whole trace shows neither the agreement nor a verified block, so it cannot hide data that a partner
obtained. It did not hide the balance of 4. It is weaker than "given from its first byte", in two ways:

- It also erased the evidence of a half sent *without an agreement*, which breaks the trade rule. It now voids agreed
  halves only: `TestRollbackDoesNotExcuseAHalfSentWithoutAnAgreement`.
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
| A complete file of zeros | `TestChangedFileIsReportedAndRepaired`, `TestCrashAtEveryWriteOfADownloadAndItsCorrection` |
| Rehashing after a crash | `TestRestartReadsNoCommittedPiece` |
| Totals reset by a crash | `TestSwapSurvivesACrashAtEveryBoundary`, `TestTornLastBatchIsDiscarded` |
| Unicode normalization, letter case, reserved names | `TestBuildListsEveryUnportablePath`, `TestDecomposedAndLongNamesArriveUnchanged`\* |
| Long paths | `TestLongNamesAndExecutablesArrive`, on Linux only |
| No peers after sleep | `TestMemberKeepsItsSwapLogsAfterASuspendAndAnAddressChange`\* |
| A clock step | `TestBucketGainsNothingFromRestartOrClockStep`, `TestChunkThatWasReadyBeforeASuspendIsMissed`. A viewer's deadlines use no wall clock, so none is stepped |
| A patched source | `TestCorruptPieceIsWithdrawnInsteadOfServed`, `TestDamagedSourceIsReportedAndNeverSent`, `TestCorruptBlockBansItsSender` |
| An overloaded home router | `TestUtilizationAndDelayInVirtualTime`, `TestLimitsRefuseTheThirdConnection`, `TestLimitCoversAllTraffic`. A real queue is only in `BenchmarkHomeRouter`, and no test counts NAT entries |
| An encoder restart | `TestEncoderRestartReusesFileNames` |
| Stalls at discontinuities | `TestSequenceNumbersAreStableAsTheWindowSlides` |
| One missing segment | `TestDelayedChunkIsMissedAndNeverPlayed`, `TestChromiumPlaysThroughAMissAndAnEncoderRestart` |

\* Added by this review.
