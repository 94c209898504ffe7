# Viewers that fall behind

## Problem

One run of `live-200-churn` had 98.8% on time, and 92.4% behind symmetric NAT. Three more of the same policy had 100%, 99.91% and 100%, so that figure was
not reproduced, but all misses were again those of symmetric viewers.

The wrong guess was that the limit on router entries left them without partners. In the traces they swapped 1.5 s after their start and had 16 partners, who
rejected half of their requests. Timelines of simulated viewers showed three causes.

1. **Capacity.** A viewer lacks only k pieces of a chunk, so it makes only k swaps. In the worst seed 18 symmetric viewers depended on 20 reachable ones,
   who gave their swaps to whoever asked first.
2. **No payment.** Those reachable viewers run ahead and decode early, and then accept only pieces of the newest chunk. A viewer that lagged spent its few such
   pieces on an old chunk. One held 5 of 108 pieces for eight seconds. Old pieces still arrived, so it did not count as starved.
3. **Dead partners.** When a third of the audience vanished, a chunk's last piece was requested from one dead partner after another, for a second each.

## Options

Simulated, without port searches or steering, in the four seeds of twelve that missed most.

| Policy | Seed 7 | 8 | 10 | 12 |
|---|---|---|---|---|
| Before | 99.67% | 99.91% | 99.91% | 99.88% |
| A lagging partner is answered up to 10% of k further | 99.72% | 99.88% | 99.91% | 99.98% |
| The same with 25% | 99.86% | 99.88% | 99.91% | 99.72% |
| With 15%, and a lagging older chunk before the newest | 99.74% | 99.88% | 99.88% | 99.81% |
| Pieces for payment first, and half the timeout after the ramp | 99.72% | 99.88% | 99.91% | 100% |
| Those two with 15% | 99.93% | 99.98% | 100% | 99.93% |
| And an old chunk is finished first from half, not three quarters | 99.93% | 99.98% | 100% | 100% |
| Kept: the row before that, the grant below and a longer idle timeout | 99.69% | 100% | 99.98% | 99.95% |

No change helps alone, and single seeds are noisy. The mean of all twelve rose from 99.94% to 99.97%. Finishing from half was dropped because it lowered
`live-200` at a round trip of 800 ms from 94.4% to 90.9%. The kept policy has 95.3% there.

With as many symmetric viewers as reachable ones, the old policy had 93-98% and the second and third rows no more. Only port searches or a larger budget add capacity. Three copies
leave the origin about half a chunk for all rescues together.

## Real runs

On eight cores of a busy machine, seeds 7, 8 and 1 had 99.98%, 99.98% and 100%, and at least 99.8% behind symmetric NAT. That was the second run of seed 1. The first had
98.5%: the cores were 98% busy at their peak, every viewer's swap latency doubled for six seconds, and viewers of all kinds missed two chunks. `live-200` with an 8 s
deadline and 0.5% loss likewise had 98.7%, all in one chunk, and then 100%.

## A grant for a viewer without payment

The second cause also explained the misses of `rehearsal-live`, where k is 17. Simulated, 2,000 viewers at a round trip of 250 ms, two seeds:

| A viewer counts as starved without a piece of | On time | Grants |
|---|---|---|
| Any chunk, old policy | 99.76%, 99.78% | 4,129 |
| Any chunk, with the changes above | 99.50%, 99.74% | 4,681 |
| Its newest chunk | 99.62%, 99.73% | 5,149 |
| A chunk younger than one duration | 99.91%, 99.95% | 9,200 |
| A chunk younger than 1.25 durations (kept) | 99.97%, 99.96% | 7,300 |

It does not help when every viewer is short of CPU. With 275 real viewers on one core, the old build had 87% and 86% on time, the new one 86% and 84%,
and with `GOGC=100` 96% and 94%.
