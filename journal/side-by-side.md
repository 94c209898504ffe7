# Alternating runs, or simultaneous ones

## Problem

In [the final figures](final-figures.md), 0.5.0 had a stretch p90 of 1.31 against 1.21 for 0.4.0. But the host withheld the cores for longer in most turns of 0.5.0, and p90 follows that.
Alternating cancels a slow drift, and not a neighbour that comes and goes within three minutes.

## Method

Both releases ran at once on 16 cores each, and exchanged their halves for each seed. Real processes, `long-80` with 48 members, 400 MB, crashes and the portable transport; c23115f5 against bf0ac614.

| Seed | Release | Complete | Stretch p50, p90, p99 | Origin copies | CPU s/GB |
|---|---|---|---|---|---|
| 951 | 0.4.0 | 50% | 2.52, none, none | 1.09 | 23.4 |
| 951 | 0.5.0 | 50% | 2.90, none, none | 1.26 | 25.0 |
| 952 | 0.4.0 | 100% | 1.118, 1.197, 1.301 | 1.09 | 15.6 |
| 952 | 0.5.0 | 100% | 1.123, 1.178, 1.317 | 1.09 | 15.9 |
| 953 | 0.4.0 | 100% | 1.116, 1.155, 1.273 | 1.10 | 14.7 |
| 953 | 0.5.0 | 100% | 1.135, 1.224, 1.409 | 1.12 | 15.4 |

During seed 951 other programs kept the cores 95 to 98% busy for 90 s, and both releases broke the promise of completion. 0.5.0 suffered more, which fits the alternating runs.

## What it shows

On free cores the median member of 0.5.0 is 0.5 to 1.7% slower, and p90 differs in both directions. Two seeds cannot resolve a few percent of p90.

The likely cost is the [padding between files](file-alignment.md), which is traded like data. Leaving a piece's padding off the wire would return it: 1.7% of the festival's pack, and 7.7% with the large pieces of uneven swaps.
It was not built. A modified member could then offer only pieces that are mostly padding, and get the pack for a small part of the upload. [A limited debt](omitted-padding.md) later prevented that.
