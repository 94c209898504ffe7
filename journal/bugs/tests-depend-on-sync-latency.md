# Tests in real time failed on a busy disk

A model that ran the tests many times found it: `TestThreeViewersTradeAndPlayEverySegment` failed in 54 of 100 runs while other programs saturated the disk and the CPU, and in 0 of 40 afterwards.

**Cause.** The tests of package `broadcast` have a deadline of 6 s in real time, and each swap waits for a sync of the ledger. With an injected delay of 100 ms for each sync, a viewer missed a segment.

**Fix.** Their viewers, origin and feed use `disktest.UnsyncedOS`. None of these tests loses power, so their checks, deadlines and workloads are the same. The test passes with a delay of 1 s.

## Other tests

Most tests then ran with a random delay of up to 200 ms for each sync. These assumed an order of events, and now establish it. Each keeps its checks.

| Test | Assumption | Now |
|---|---|---|
| `TestMembersSkipAndRemoveFilesWhileTrading` (22 of 36 runs failed, then 0 of 16) | A member deletes a removed file's pieces before it exits. It keeps them while a partner is connected, and its trace then ends with a completion | The member starts again and must delete them |
| `TestCorrectedSubtitlesCostNoPiece` (16 of 16, then 0 of 12) | A member applies one patch before the next version is published | The test waits for that |
| `startTradingPair`, `TestPairWithOpenSwapsOfASupersededVersionTradesAgain` | Two members meet before the origin completes them | The budget is low until they trade. The fixture then waits for 3 open swaps, which a second reader found missing |
| `TestMemberPage` | A member with 30% of the pack has the file table | The test waits for the list of files |
| `TestAssistGivesANamedMemberItsWholeShortfall` | Assist ends before the member counts as stalled | Its upload rate gives it the longest stall timeout, and the origins of the three such tests skip syncs |

The lab also left only 1.5 s for signing a run, and skipped the faults that a late start had missed. Without `--start` it now signs again with a later
time (`TestSlowPublishingPostponesOnlyADefaultStart`).

`TestDisplacedPositionReachesTheMemberAtItsNextRegistration` once found its ephemeral port taken when a coordinator restarted. Test clusters now reserve their ports with `freeport`.

**Remaining.** `TestMembersBehindKernelNATTradeDirectly` and `TestThousandsOfFilesUnderALowDescriptorLimit` failed with that delay on an overloaded machine.
The live tests with ffmpeg and `check-crashes` need a machine that is not overloaded.
