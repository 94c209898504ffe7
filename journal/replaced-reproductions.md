# Reproductions whose contract changed

On 7412100f, 184 of 198 scripts that reproduce earlier bugs pass on the real programs. Three of the others show open network
faults: `tunnel_mtu_1280_prevents_trading`, `mtu_black_hole_prevents_trading` and `nat64_member_has_no_partners`. Eleven encode a
contract that changed on purpose.

| Script | Change | Replacement | Second reader |
|---|---|---|---|
| `forwarded_message_splits_coordinators`, `announcements_stall_partner`, `relayed_signal_separates_partners`, `signals_exhaust_router_entries` | They offer the protocol `pollen/3` | `TestEveryDecodedMessageCanBeRelayed` (the first and third), `TestFloodOfBitmapsEndsTheSession` and `TestOneSenderCannotSpendTheEntriesForAnswers` test each cause. Copies that offer `pollen/4` pass | Read. No test in the project runs a modified member against real processes |
| `correction_under_missed_embargo`, `missed_catalog_undoes_hold`, `recover_undoes_hold` | `publish` needs a declaration after a recovery. With one they pass | `TestMissedEmbargoOfTheSameFilmIsHeld`, `TestMissedCatalogKeepsALaterHoldWhateverTheClock`, `TestRecoveryHoldsReleasesThatASilentServerMayHaveHeld` | Read |
| `recovered_takedown_misses_correction` | The same | `TestCorrectionWaitsForTheLostPathsOfAScheduledTakedown` | None |
| `member_without_pack_never_confirms` | A takedown lists its whole audience, also members that never joined | `TestDashboardListsThePresentAndFormerGroupOfATakedown` | Accepted |
| `takeover_skips_segment_uncounted` | A gap between two encoder runs is an interruption, not a miss | `TestTakeoverByAnotherEncoderIsAnInterruptionWithoutFalseMisses`, `TestLimitTakeoverByAnUnrelatedEncoderIsOffByItsDelay` | Accepted |
| `source_outage_drops_segments_uncounted` | An outage that outlasts the playlist [is an interruption](live-unknown-counts.md#a-playlist-that-jumps-ahead) | `TestOutageOfTheSourceIsCountedOrStartsANewRun` | None |
| `second_suspend_counts_unfetched_as_on_time` | What an external player fetches is not counted | `TestRequestsOfAnExternalPlayerChangeNoCount`, `TestSegmentThatExpiresDuringASuspendIsNotServed`, `TestEverySegmentOfALongSuspendIsCounted` | Accepted |

Outside that run, `viewer_sleep` fails for the last row's reason, and the control of `first_total_forgets_count` fails because a
total counts from its signing (`TestTotalCountsFromItsSigningPlusWhatIsStated`).

After 0.5.0, `scheduled_takedown_lost_by_recovery` needs `--into-takedown 1` for its correction, and passes with it. `TestNewContentsJoinAScheduledTakedownOnlyByADeclaration` has the new contract.

## Replaced Go tests

A second reader compared the deleted tests of bf0ac614 with their replacements, scenario by scenario. Each scenario that was left without a test passed once it was written again.

| Tests | Verdict | Restored |
|---|---|---|
| [Embargo declarations](embargo-declarations.md) | Stricter, since every new content needs a declaration, with one exception: if no copy of the log has the record of a held film, a new embargo takes a copy of it without a question. That was refused, along with every unrelated film, and the catalog no longer has the digests that could tell them apart. [It needs a declaration again](bugs/new-embargo-takes-held-film-after-lost-log.md) | A taken-down premiere, an overdue embargo and one that only a catalog has: `TestEmbargoThatMayStillHoldRequiresDeclarations` |
| [Takedown digests](takedown-digests.md) | Less automatic after a missed version, as declared | Four scenarios of lost versions in `takedown_lost_versions_test.go`, without their checks of `MayLackFiles`, which is now set after any missed version |
| [File alignment](file-alignment.md) | Stricter: every piece size, and no shared byte instead of 512 KiB. The two tests that reproduced a lost layout went with their mechanism, and are a limit | |
| [Named servers](named-servers.md) | Each scenario has a test, whose outcome is a refusal where it was a guess | |
| The dashboard's verdict | `TestOutcomeOfOneMember` has the scenarios, with "unknown" where a member's or a signer's clock decided. The tests of those clocks, and the coordinator's five of its delay estimator, were compared by name only | A change of a group, a restored audience, two replacements in a row, and a repetition of a takedown on each side of the deadline: `verdict_changes_test.go` |
| `TestNoClaimDirectsAMemberIntoItsOwnNetwork`, `TestHoursAreReadAsMembersWriteThem`, three tests of the member's page | As strict or stricter | |
| `TestAssistPlansForADeadlineThatTwoPacksShare` | It was weaker than its script, and since 14e3fd5f allows no missing byte | |
| The viewer's and the broadcaster's | Each scenario has a successor, except those of counting an external player's requests. Weaker as declared: where a count was estimated from time, the tests now expect an interruption or `joined_late`. The deleted expected failures were compared by name only | |

## Late commits

7412100f, 36e8e6a5, 21fe824a, 6e4695bc, 14e3fd5f and 85763c8f had no second reader. One has now read them and found no fault. 36e8e6a5 had no test;
`TestOriginWhoseEntryHasMovedReportsNoZeroBudget` fails without it.
