# Fast links with delay or slow syncs

## The problem

Four members at 2.5 Gbit/s and 30 ms got 79 MB/s, where libtorrent got 177. At 1 Gbit/s with syncs of 30 ms they got 59 MB/s.

**Roofline.** A pair moves two pieces in each one-way trip. With three partners and 15 ms that is 105 MB/s for pieces of 256 KiB, 210 for 512 KiB and 420 for 1 MiB, of which the link carries 312.
The credit window starts at one block and grows by an eighth in each trip, so it needs about 40 trips, 0.6 s or more, to reach two pieces of 1 MiB.

## Two causes

**The delay was timed wrongly.** The request depth hides the time from a request to its answer. The timer started with a request and stopped at the *next* answer, which with several
requests open belongs to an earlier one. So it measured the gap between answers. It also left out the second sync, before which no block is sent. It now runs from the request of one
swap to the partner's confirmation of that swap. An earlier experiment had doubled the depth's factor, for 62 to 88 MB/s; that treats the symptom, and reserves more pieces at every slow partner.

**Pieces of 256 KiB were the largest default.** Larger ones cost padding, memory, and more from the origin for each member's first piece, so they must not depend on the member count alone: the quick start publishes after one invitation,
and a festival may sell 120,000 afterwards. The budget is a stated fact that separates the cases. At 20 MB/s one pair already outruns the origin, so nothing changes. The size doubles only while all partners together stay below the budget.

## Figures

Real processes on a quiet 32-core machine, `scenarios/fibre.toml`, old and new alternately. MB/s of the median member over the whole job, in three runs; the peak is the best 1.5 s.

| 2.5 Gbit/s, 30 ms | Whole job | Peak | Memory, MB |
|---|---|---|---|
| Before | 75, 81, 79 | 71-75 | 26-29 |
| The timer alone (256 KiB) | 103, 102, 103 | 98-99 | 27-29 |
| And 512 KiB | 157, **112**, 160 | 160-186 | 46-50 |
| And 1 MiB | 177, 179, 182 | 296-299 | 54-60 |
| libtorrent, 4 MiB | 174, 180, 177 | 202-207 | 18-21 |

| 1 Gbit/s, syncs of 30 ms | Whole job | Peak |
|---|---|---|
| Before | 60, 53, 59 | 59-72 |
| The timer alone | 85, 86, 92 | 125 |
| And 512 KiB | 87, 85, 89 | 125 |

The timer alone reaches the roofline of 256 KiB. The run with 112 had a member at 64 MB/s, and one with 1 MiB a member at 126; neither is explained.

Wrong guess: that padding above an eighth of the pack would outweigh larger pieces. That limit chose 512 KiB for this pack of 250 small files, and 1 MiB was faster with about 13% of padding. The limit is now a sixth.
It was set after seeing this one pack. Films of gigabytes have no padding to speak of.

## What is missed

200 MB/s, and 95% of 1 Gbit/s, over the whole job. At the peak the links are 95% and 100% full. The jobs take 5.6 s and 11.5 s, of which about 2 s and 3 s are not explained by that rate: the start of the processes, the credit window, and the last syncs and read-backs.
Those parts were not timed separately, and no longer job was run.
