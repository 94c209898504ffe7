# The probed rate under pauses

## Problem

A coordinator measured the second half of a probe's arrivals, by the times at which it read them. After a pause it reads a backlog at once.
With busy loops on the cores, members of 60 Mbit/s were told 0.02 to 7.5 times their rate, and one of 20 Mbit/s 38 times. Matching, the origin's dealing, the partner target
and the number of cores follow that figure until the pacer has its own, after 2 to 4 s.

## Method

A patched coordinator logged the arrival times of whole probes: 26 runs of 40 real members at 0.4 to 200 Mbit/s, with round trips of 0 to 280 ms, quiet, with loss, and with the bursts of
[pacer-under-bursts.md](pacer-under-bursts.md). Each estimator then ran on those 1,021 records. The score is the mean of |ln(estimate ÷ rate)|, capped at 2 and doubled for an overestimate,
because the pacer raises a low estimate by half in each period, but lowers a high one only when it meets a queue.

| Estimator | Score | Verdict |
|---|---|---|
| The second half, cut at a retransmission | 0.81 | Replaced |
| The lesser of the second half and the whole | 0.86 | Only the fallback for a probe without a window |
| Median of all overlapping windows of 8 messages, after the first 12 | 0.50 | Mostly by probing longer, 0.50 s against 0.30 s, and the first demand waits for that |
| Median of the later windows of 5 ms | 0.57 | One estimate in five was over 1.6 times too high under bursts: short windows measure a shaper's burst |
| **Median of the last three windows of 10 ms, each from a moment at which the coordinator waited for input** | 0.59 | Kept. It needs no rule for retransmissions |

The parameters were chosen on those records, so the scores flatter the new rows. On other seeds, with real members under bursts of 45% (two runs each), the highest estimate fell from 38 times the link's rate to 1.3.

## What remains

- Errors are now mostly too low: under those bursts the median for 50 and 200 Mbit/s was 0.5 to 0.9 of the link.
- Slow start bounds the probe at a distance. At 280 ms four in five estimates are under half of the link, as before. The spacing within one round trip's packets
  raised the median from 0.07 to 0.47, but made one in five over 1.6 times too high, because a token bucket passes such a train at line rate.
- A link under 2 Mbit/s seldom has three windows, and its probe lasts up to 0.3 s longer.
