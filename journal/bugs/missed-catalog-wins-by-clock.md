# A missed catalog counted as the later one under a wrong clock

A model that tested the operator's tools and wrote none of the code found it. The recovery ran on a machine whose clock was behind, so its sequence numbers were lower than those of the missed catalog, and a later hold was lost.

A catalog that has every recovery of another and one more is now a candidate for each value whatever its sequence, so the stricter value holds. Ordering by the number of recoveries was rejected: the restore of an older backup has fewer. `recover` also takes the servers' time if that is later, to find overdue releases and to skip versions. Tests: `TestMissedCatalogKeepsALaterHoldWhateverTheClock`, `TestRecoveryUsesTheServersClockIfThatIsLater`.

**Two recoveries of one backup** were at first still ordered by the clock. Now a catalog with any recovery that the one with the highest sequence lacks is a candidate. That alone leaves two gaps. A merge keeps the highest revision of each value, which hides a later hold with a lower one that is still missing; so the history records how far it knows each recovery's catalogs, and up to which revision the order is a guess. And `recover` signs `pollen.toml`, so it now asks for the lower of two limits whose order is unknown.

**Cost.** After two recoveries of one backup, a stricter value of the first returns even under right clocks, and the operator repeats the later change. A catalog grows by 14 bytes for each recovery. Pack versions have no stricter side, and stay ordered by the clocks.

**Tests.** `TestSecondRecoveryUnderAnEarlierClockKeepsAHold`, `TestMergedRevisionDoesNotHideAHoldUnderAnEarlierClock`, `TestRecoveryAsksForALowerBudgetThatWasSignedUnderAnEarlierClock`, and `TestOperatorHistoriesLoosenNothingUnderWrongClocks`, of which 6 of 12 seeds failed before and 250 pass. The histories demand the exact value unless such a conflict has itself given a stricter one.
