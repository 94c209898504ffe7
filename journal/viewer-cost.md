# CPU time of a viewer, and a viewer on a saturated core

## Problem

The live rehearsal missed its target on the machines whose core was saturated (rehearsal-scaling.md), and halving the
bitrate hardly lowered their load.

Real runs here are `rehearsal-live.toml` with one origin and one coordinator, arrivals over 24 s, a 32 s pre-roll and a 40 s
stream. Each swarm, lab included, was pinned to one core of a busy 32-core virtual machine, with its disks in memory unless
stated. Builds ran side by side on neighbouring cores. The machine's speed varied: the old build with 400 viewers gave 93%
at one time and 29-42% at another, so only figures of one table column compare. Repeats differ by up to 15% in CPU time.

## Profile

A viewer at 135 kbit/s cost 0.35% of a core, or 0.8 ms per piece. Per piece it made 47 system calls, 24 context switches,
12 polls, 2.9 writes, 4 file reads and 1.0 ledger syncs. No part dominated. On ext4: spool 17%, socket writes 14%,
scheduler 12%, socket reads 11%, ledger 10%, Go's monitor thread 8%, status file 7%, planning 5%. The lab's memory sampler
was another 12% of the busy time, and is now limited.

## Fewer messages and syncs

Simulated, with counters added for the purpose: writes / ledger syncs per piece. k = 17 is the rehearsal with 2,000
viewers and k = 92 the ceremony with 1,500. Every row had 100% on time at that size.

| Policy | k = 17 | k = 92 | 20,000 viewers, k = 17 | Kept |
|---|---|---|---|---|
| Before | 2.64 / 1.01 | 1.84 / 0.76 | 100% | |
| Batches of 2 swaps with one partner | 2.49 / 0.86 | 1.41 / 0.57 | | no |
| Batches of 3 | 2.42 / 0.77 | 1.46 / 0.46 | 99.999% | yes |
| Batches of 6 | 2.35 / 0.63 | 1.52 / 0.32 | | no: more declines and grants |
| No separate announcement to a partner with half as many pieces or more | 2.44 / 1.02 | 1.69 / 0.76 | | yes |
| Both kept rows | 2.20 / 0.78 | 1.28 / 0.47 | 100% | |
| Both, and 8 partners instead of 10 | 1.95 / 0.78 | | 99.999% | no |
| The same, and no announcement soon after the partner's | | | 99.83% | no |
| Pieces twice as large (k = 9), alone | 4.29 / 1.23 | | | no: 14% fewer writes per chunk for 3.8 times the origin egress |

Batches first raised the grants beyond first pieces from 272 to 1,137. The pause between two batches looked like
starvation. With that timeout longer by one batch there were 38.

## CPU time, real

| Change, alone | CPU s/GB before | After |
|---|---|---|
| Unexpired pieces served from memory, 200 viewers | 254 | 248 |
| Batches of 3, the same | 254 | 246 |
| Several pieces in one write, on top of batches (not kept) | 246 | 252 |
| Status file overwritten in place | 7% of the profile | not timed alone |
| Memory, batches, announcements and status file together, 120 viewers on ext4 | 293, 318 | 261, 288 |

Each single figure is within the noise. The last row swapped cores between its two runs.

## Saturation

The wrong guess was that this saving would remove the misses. It did not. On a saturated core every partner seems to stall,
so viewers replace their partners, and the handshakes add to the load: in one old run 2,354 sessions ended as stalled. Each
newcomer also dialled all ten partners, though others' connections supply five, so the rest were refused or shed.

| On time, viewers on one core | 340 | 400 | 400, later | 340, later |
|---|---|---|---|---|
| Before | 99.4% | 93.2% | 28.9, 41.9, 32.5% | 99.9, 97.9, 89.4% |
| The changes above | 97.9% | 90.6% | | |
| And a stall timeout that follows the latency | | | 73.6, 57.8% | |
| And a limit on dials only while swaps are slow (not kept) | | | 65.3, 74.4% | |
| And a limit on dials at all times (kept) | | | 83.4, 85.0, 59.4% | 95.1, 100, 100% |

With both, one run had 9 stalls, and 534 refusals instead of 1,467. In the last column CPU time fell from 215, 231 and
248 s/GB to 206, 193 and 200.

One of these runs broke the live promise. A viewer was descheduled for 1.45 s between its deadline check and the release,
which was then 0.5 s late. The playlist now checks the deadline under the lock that adds the segment, and the trace states
the time just before that check.

A trap: nine such swarms on one disk all played nothing, with their cores partly idle and the disk under pressure.

## What it costs elsewhere

| On time | Before | After |
|---|---|---|
| `live-200`, real, 60 viewers for 52 s | 100% at 49.4 CPU s/GB | 100% at 44.9 |
| `live-faults`, real, 6 runs each | 100% in all, at 98-106 CPU s/GB | 100% in four, 99.89% (one chunk) in two, at 83-86 |
| `ceremony`, 6,000 simulated for 60 s | 100% | 100% |
| Rehearsal, 20,000 simulated, a tenth crashing in 85 s | 100% | 99.998% |
| `live-200` simulated, 0.5 s round trip | 100% | 100% |
| The same, 1 s round trip, mean of 6 seeds | 98.0% | 97.0% |

In the last row the announcement rule alone gives 97.7%, and the dial limit causes most of the rest. Dialling the second
half of the partners strictly one after another gave 92.9%, so the limit is a token bucket.

The misses in `live-faults` looked like a small regression, but [follow the seed](bugs/live-tests-miss-a-chunk.md). The guess was that dials to
free riders and crashed members use up the limit. But without the limit below half of the partners, four of eight runs
still missed one to three chunks, so that variant was not kept.

## Wake-ups

A later profile had Go's monitor thread at 15% and its scheduler at 17%. A viewer woke for about 17 timers a second, of which seven were rounds. The others were
polls, each with its own phase. Reading the boot clock woke the monitor thread too, and each round computed an HMAC that it did not use.

Real, 120 viewers on each core, side by side, one run each. Figures are for one viewer and second of the steady state, and repeat within about 3%.

| Change | CPU ms | Context switches | TCP segments | Kept |
|---|---|---|---|---|
| Before | 3.02, 3.01 | 60 | 22.4 | |
| Polls on a common tick, and the clock read without the scheduler | 2.69 | 46 | 22.4 | yes |
| And no HMAC. The rows below add to this one | 2.67, 2.71 | 46 | 22.4 | yes |
| Idle partners replaced after twice the time | 2.69 | 47 | 22.3 | yes: they were idle by chance |
| No round until a batch is due | 2.61, 2.71 | 43 | 22.3 | no |
| The same, and a round at each message | 2.86 | 45 | 22.4 | no: 56% on time on a saturated core, against 81% |
| The same with batches of 5 and 8 partners | 2.44 | 39 | 18.8 | no: see below |
| A timer slack of 20 ms | 2.67 | 45 | 22.6 | no |
| `GOGC=100` | 2.60 | 47 | 22.5 | an option, for 1.3 MB |

Announcements without a request are a third of the messages, and looked like the largest saving. They are how a new chunk spreads. With 3,000 simulated viewers
at a round trip of 100 ms, a limit of one for three pieces lowered the share on time from 99.99% to 99.51%, and to 98.0% with larger batches and
fewer partners. What helped a slow viewer more was [recovering from a lag](live-churn.md).

## What remains

A swap still takes three messages and three syncs per batch, because both sides record the
agreement before they send. One durable reservation per connection would remove the syncs, at most 10%. It was not tried.
