# Reproductions whose contract changed

On 7412100f, 184 of 198 scripts that reproduce earlier bugs pass on the real programs. Three of the others show open network
faults: `tunnel_mtu_1280_prevents_trading`, `mtu_black_hole_prevents_trading` and `nat64_member_has_no_partners`. Eleven encode a
contract that changed on purpose.

| Script | Change | Replacement | Second reader |
|---|---|---|---|
| `forwarded_message_splits_coordinators`, `announcements_stall_partner`, `relayed_signal_separates_partners`, `signals_exhaust_router_entries` | They offer the protocol `pollen/3` | None in the project. Copies that offer `pollen/4` pass | Read |
| `correction_under_missed_embargo`, `missed_catalog_undoes_hold`, `recover_undoes_hold` | `publish` needs a declaration after a recovery. With one they pass | `TestMissedEmbargoOfTheSameFilmIsHeld`, `TestMissedCatalogKeepsALaterHoldWhateverTheClock`, `TestRecoveryHoldsReleasesThatASilentServerMayHaveHeld` | Read |
| `recovered_takedown_misses_correction` | The same | `TestCorrectionWaitsForTheLostPathsOfAScheduledTakedown` | None |
| `member_without_pack_never_confirms` | A takedown lists its whole audience, also members that never joined | `TestDashboardListsThePresentAndFormerGroupOfATakedown` | Accepted |
| `takeover_skips_segment_uncounted` | A gap between two encoder runs is an interruption, not a miss | `TestTakeoverByAnotherEncoderIsAnInterruptionWithoutFalseMisses`, `TestLimitTakeoverByAnUnrelatedEncoderIsOffByItsDelay` | Accepted |
| `second_suspend_counts_unfetched_as_on_time` | What an external player fetches is not counted | `TestRequestsOfAnExternalPlayerChangeNoCount`, `TestSegmentThatExpiresDuringASuspendIsNotServed`, `TestEverySegmentOfALongSuspendIsCounted` | Accepted |

Outside that run, `viewer_sleep` fails for the last row's reason, and the control of `first_total_forgets_count` fails because a
total counts from its signing (`TestTotalCountsFromItsSigningPlusWhatIsStated`).

## Replaced Go tests that nobody has compared

- Those of [embargo declarations](embargo-declarations.md), [takedown digests](takedown-digests.md), [file alignment](file-alignment.md) and [named servers](named-servers.md).
- The 1,800 deleted lines of the dashboard's and the coordinator's tests, case by case, and most of the viewer's and the broadcaster's.
- `TestNoClaimDirectsAMemberIntoItsOwnNetwork`, `TestHoursAreReadAsMembersWriteThem` and three tests of the member's page.
- `TestRangesCannotGrowIntoEachOtherUntilNoneIsLeft`, which now starts the ranges of recoveries.

`TestAssistPlansForADeadlineThatTwoPacksShare` is weaker than the script that it replaced. 84da29bd, which is not applied, repairs that.
