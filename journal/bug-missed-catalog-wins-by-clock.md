# A missed catalog counted as the later one under a wrong clock

A model that tested the operator's tools and wrote none of the code found it. The recovery ran on a machine whose clock was behind, so its sequence numbers were lower than those of the missed catalog, and a later hold was lost.

A catalog that has every recovery of another and one more is now a candidate for each value whatever its sequence, so the stricter value holds. Ordering by the number of recoveries was rejected: the restore of an older backup has fewer. Two recoveries of one backup are still ordered by the clock. `recover` also takes the servers' time if that is later, to find overdue releases and to skip versions. Tests: `TestMissedCatalogKeepsALaterHoldWhateverTheClock`, `TestRecoveryUsesTheServersClockIfThatIsLater`.

**Still open** for two recoveries of one backup: neither catalog records the other. `TestKnownIssueSecondRecoveryUnderAnEarlierClockLosesAHold` shows it.
