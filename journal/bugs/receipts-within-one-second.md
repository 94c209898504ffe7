# Receipts within one second made punctual members late

A receipt has whole seconds, and the dashboard took more from it than that.

| Found by | Wrong answer | Cause | Fix |
|---|---|---|---|
| Real processes, with a correction that was signed at about the deadline | Both online members were late, although they had long had the version of the terms, and the offline one was on time | Their period without the correction had a receipt of the deadline's own second, so it counted as begun. A cancellation did the same | A period that a later catalog than that of the terms began is never taken as begun by the deadline |
| Simulated history 710, with a wiped dashboard and a coordinator that was cut off, in 3 of 6 runs | A member that had finished 20 s early was late | It had fetched a correction within one second. The report with the earlier period arrived last, and a stable sort by receipt left that period behind the completion | The order within a report also orders the stored periods |

With the first fix alone, a correction 0.25 s after the deadline left those members unknown: they dropped the period of the deadline before the dashboard had seen its successor. They now keep it.

The histories could not find the first, since they accept either answer within 1.5 s of a correction. Finer receipts would have fixed neither, because two coordinators' clocks differ by more.

Tests: two cases of `TestOutcomeOfOneMember`, and `TestDelayedReportsKeepTheOrderOfPeriodsWithinOneSecond`.
