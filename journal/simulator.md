# Simulating the full job

## Problem

The festival is 2.2e10 piece transfers among about a million simultaneous pairs. The simulator has to
run it with the product's decisions, repeatably, within 15 minutes on 32 cores: 1.3 µs of one core per
piece. One event per piece through a global queue would be serial, so time advances in steps and
pairs choose pieces in batches.

## Parallel and repeatable

A swap reserves a piece at both members, so the result depends on the order of each member's pairs.

| Option | Result |
|---|---|
| Lock both members | Not repeatable; not built |
| Each member proposes pieces alone, and a pair keeps the smaller count | Not built: when pieces are scarce, proposals rarely meet, and each miss costs a whole step |
| Dataflow: a member waits at its next pair until the partner arrives. No barriers | Repeatable, but used 1.3 of 32 cores (commit "Add pollen-lab sim"). Half of the visits park a member, so the runnable set shrinks to a few |
| Color the pairs so that no two of one color share a member; one barrier per color | Chosen. Repeatable, less code, and as parallel as there are pairs |

## Where the time goes

A profile of the full job, with holders counted four at a time, showed 51% counting holders, 11% sampling candidates and 7% storing pieces.

| Change | Gain by itself |
|---|---|
| Queue piece indexes (4 bytes) in place of bitmap words (16 bytes, mostly one piece each) | 15 GB to 10 GB |
| A member without a piece stops replacing its partners. This changed the product | 290 to 60 connections per member in a trial where it did not dial at all; that serial work had been over half of each early step |
| Huge pages for the heap, by `madvise` on a freed allocation | 9% (7,500 members) and 11% (30,000 viewers); dropped, because it relies on how the runtime reuses addresses |
| Count eight holders in one pass, and search for partners to drop only where one can be due | CPU 23.0, 22.2, 21.5 s to 20.8, 19.7, 18.8 s (the first hour with 1,000 members, old and new side by side, identical results). The second change alone gains 2% of CPU and 40% of the serial phase |
| Touch each holder's cache lines before counting | 33.6 s to 35.7 s; dropped |
| Smaller samples, fewer holders | Up to 20%, with worse decisions; see [piece-choice.md](piece-choice.md) |

Counting is bound by memory. A batch of about 60 pieces reads about 1,000 cache lines of 25 holders.
In a benchmark of that pattern, only touching the lines took 6.6 to 9.4 µs, counting four holders at a
time 12.4 to 14.5 µs and eight at a time 8.9 to 9.7 µs, so little is left to gain there.

The serial phase, which dials, drops and deals, limits the wall time on many cores. With 7,500 members
it takes 12 s, so at least 200 s in the full job.

The live simulator spends about 10 µs per viewer and round, nearly all in cache misses spread over the
product's picker. Not reading the swap session of an idle link and allocating a small bitmap together
with its words took 4,000 viewers from 29.3, 27.8 and 26.5 s to 25.1, 24.1 and 17.8 s, with identical
results. In one run of each step, the first gained 12% and the second 1%.

## What it showed about the product

- **The order of first pieces decides stretch p90.** The budget needs 27 minutes to give everybody a
  first piece. At 1/16 scale, the 50 Mbit/s class had a p50 and p90 of 1.18 and 1.24 when rates were
  learned only by trading. With rates probed at registration, so that the fastest go first, it had
  1.10 and 1.13 at 1/64 scale. The probe is now on for the festival.
- **A full origin kept the slowest members.** It released idle sessions first, and the fastest are
  served, and so idle, first. The last third of the first copy then went to the slowest members, and
  surveys asked only them. No reduced run showed this, because the session limit had not been scaled
  down with the swarm; in the full job no member was complete after 72 minutes. Reserving half of the
  sessions for the fastest took the 200 Mbit/s class's p50 and p90 from 2.01 and 2.24 to 1.16 and 1.34
  (1/16 scale, 256 sessions).
- **Stallers can take turns.** With 10 stallers among 40 members, 27% of the honest ones never
  finished: their last pieces were always reserved by somebody. The backoff for a partner that
  delivered nothing has to be a multiple of the stall timeout, not of the shorter redial interval.
- **The fastest class waits for the slow ones.** Most of the first copy enters the swarm as the first
  pieces of slower members. Raising the share of introductions across groups from 0.25 to 0.5 took the
  200 Mbit/s class's median from 1.24 to 1.19 (2,000 members), and 0.75 to 1.18.

## Mistakes in the model

Both looked like faults of the product at first.

- A one-byte allowance against rounding made an idle pair look active. No member was ever starved, and
  a whole class stopped ten pieces short.
- A member that lost its partners after its turn to dial stayed alone for a 30 s step, and the origin
  rescued it throughout: 0.49 copies of rescue, against 0.01 once all drops came before all dials.

## Calibration

The model's constants were set from header sizes before any real run, and the first comparison (30
members at 10 Mbit/s: 81.0 s simulated, 82.7 s real) gave no reason to change them. Three scenarios of
45 members then agreed within 3% on stretch p50 and p90 and within 8% on origin copies. Two gaps remain:

- Real runs on a saturated machine were slower, by up to a factor of 2.2 at p90. The model has no CPU.
- Real members of early builds took more pieces from the origin. The first guess, the endgame, was
  wrong: in a local run, 99% of the grants came in a member's first 6 s, when it claimed starvation before
  its first swap. It matters: in the festival, one more piece per member is 0.69 copies.

[simulator-comparison.md](simulator-comparison.md) compares the runs on 100 and 1,000 machines.

## Origin copies among cheaters

`homes-100-misbehaving` once gave 18.8 simulated copies for a real 5.6; that figure did not reproduce. Stranded cheaters are rescued at a thirty-second of the
budget for as long as a run lasts. The lab ends with the last honest member, and the simulator ran on to the deadline. It now ends as the lab does, and five kinds of
cheater follow the lab's definitions. With `pack.size=160MB` and `deadline=800s`, seeds 101 to 103:

| | Origin copies | Mean |
|---|---|---|
| Real | 4.87, 4.79, 4.81 | 4.82 |
| Simulated | 5.42, 4.38, 5.57 | 5.13 |

The rest follows the last honest member: it finished at 682 to 712 s in the real runs, and at 650 s, at 791 s and not at all in the simulated ones.
