# The first and last seconds of a fast member

## Problem

Eight members of 36 Mbit/s among 32 slower ones (`scenarios/fast-minority.toml`) have a bound of 11 s. They needed 1.44 times that at a round trip of 100 ms, and
2.07 at 280 ms. The targets were 1.25 and 1.5. The seven fastest of `long-80` (48 members, 400 MB, portable, no crashes) needed 1.22, for a target of 1.12.

All figures are of real processes. "Stretch" is the mean of the fastest class, from the traces. Runs were stopped soon after that class had finished, and a member that had
not counts until then, which flatters the worst runs of the old build. Unless stated, the machine had 32 cores and ran nothing else, each swarm had 6 of them (16 for `long-80`) and peaked at 60-92%,
and a figure is the mean of six seeds, for each of which the variants ran side by side or in turn.

## The limit

Headers make the floor 1.07. At 280 ms a member then spends, in round trips:

| Step | Round trips | Ends at |
|---|---|---|
| Start of the process, TCP, TLS, registration | 3 | 1.1 s |
| Dial-back, candidates, TCP, TLS, `Handshake`, `Holdings`. The origin's first piece arrives meanwhile, at 2.3 s | 6.5 | 2.9 s |
| The first swap: the agreement, and a first block each way in turn. A block exceeds TCP's initial window of 14.5 kB | 4 | 4.1 s |
| The credit window grows from one block to two pieces | about 8, at half the rate | |

That is 4.5 to 5 s without payload, or 1.07 + 0.43 = **1.50 at 280 ms and about 1.23 at 100 ms**, if the download ended at the full rate. So both targets are the limit itself, and leave nothing for the end.

## Where the time went

Seconds beyond 1.07 times the bound:

| | First quarter | To 90% | Last tenth |
|---|---|---|---|
| 280 ms | 7.0 | 1.1 | 2.2 |
| 100 ms | 2.3 | 0.2 | 1.4 |
| `long-80` | 2.6 | −0.2 | 2.4 |

1. **The probe measures TCP slow start.** At 280 ms every member read 140 to 170 kB/s, whatever its link. The partner target follows that, and was 4 to 11 until 10 s, where 25 were needed.
2. **Queues were seconds deep.** In a lossy swarm a fast member has 40 partners at one piece a second. The last pieces had been requested 8 to 10 s earlier. The rate that sets a pair's depth was averaged over less than the
   time of one piece, so each arrival looked like a burst, and the answering side had no limit at all: the pair got the larger of two noisy estimates.
3. **The last pieces had few holders, all slow.** The order of files leaves them to the end. In one run of `fast-among-slow`, four fast members took the same 50 pieces from one slow member.
4. **Partners that had nothing left to request counted as sources.** Fast members finish together. Each left its last pieces to the others, which rejected them up to nine times.

## Changes

Each row is the stretch with all changes of an early build, and with that one left out. Differences under 0.03 are within the noise.

| Change | 280 ms: with, without | 100 ms: with, without | Other |
|---|---|---|---|
| Until its uplink has been saturated, a distant member in a short job has a target that follows the round trip, and dials all of it | 1.91 (16 partners) or 1.85 (24), 2.00 | 1.39 (16) or **1.49** (24), 1.39 | So it is 24 at 280 ms and 10 at 100 ms |
| Rarest first for the last four rotations, if a partner is far behind | 1.91, 1.95 | 1.39, 1.43 | |
| A partner that rejects is no source | 1.91, 1.95 | 1.39, 1.40 | |
| Shallow queues: the rate over eight pieces, one swap less for a slow pair, and a limit on answers | 1.88, 1.91 | 1.37, 1.39 | `long-80` at 35% of the rates, 60 ms and 1.1% loss: 1.24, 1.35 (2 seeds, shared machine) |
| A job under 30 s also starts with a partner for each 300 kB/s | | 1.34, 1.36 | The gate had been meant to avoid the tail that deep queues caused |

## Results

The build before and after the commit "Shorten the first and last seconds of a fast member", in turn or side by side, on seeds that were not used for tuning. Six cores of a shared machine.

| Scenario | Before | After |
|---|---|---|
| `fast-minority`, 100 ms | 1.40, 1.39, 1.58 | 1.34, 1.30, 1.38 |
| `fast-minority`, 280 ms | 2.24, 1.91, 2.09 | 1.83, 1.77, 1.75 |
| `fast-among-slow`. Its third pair had saturated cores | 1.20, 1.50, 2.08 | 1.11, 1.33, **2.19** |
| `lab-200` at a sixteenth of the rates and 12 MB, the class that sets p90 | 1.24, 1.23 | 1.24, 1.22 |
| `long-80`, quiet machine. "After" is an earlier form, which also had the rejected resale rule and the shallow queues from the start | 1.27, 1.22, 1.20, 1.20, 1.22, 1.21 | 1.18, 1.19, 1.16, 1.14, 1.19, 1.16 |

**All three targets are missed.** In `long-80` the last tenth now loses 1.1 s instead of 2.4, and the first quarter still 2.5.

## Costs

- **Whole files at four fifths**, simulated, six seeds: 94% to 90% in `lab-200`, 93% to 87% in `nat-200`, 90% to 80% in `cgnat-200`, and no less in `long-80` and `homes-100`. At half they do not fall.
  `origin-lost` completes as before. Simulated `lab-200` has a p90 of 1.19 for 1.18, and 1.09 copies for 1.07.
- **Slow members that are distant** cannot tell that they are slow. With links of 0.5 and 1.5 Mbit/s at 280 ms and 48 MB, they had two pieces fewer of 1,477 after 28 s, and 63 sessions stalled instead of 18 (40 members, one run).
  With 2.5 MB, 24 partners raised the stretch from 1.79 to 2.20 (on saturated cores). Hence the limit of one partner for each 2 MB, with which another seed had 1.77 for 1.85.
- **A mistake.** Shallow queues from the start made four members of `fibre` at 80 ms 8% slower in three runs: their pairs were still growing. They now apply only once the uplink has been saturated.
  The one pair of runs since showed no loss, but was noisy (7.1 against 8.1).

## Rejected

| Design | Result |
|---|---|
| A priority of the pacer above `Expedited` for pairs that a member waits for, claimed when a pair's queue exceeds half of the remaining time, and for draining sessions | 1.91 against 1.89 without at 280 ms, 1.39 against 1.38 at 100 ms. **The first guess**, since slow members expedite half of their partners. But the late pairs waited for TCP, at a small window or a retransmission timeout |
| From a partner under half of one's own capacity, take pieces that no fast partner holds, so that the fast members can resell them. The capacity came from the pacer's feedback | `fast-among-slow`, shared machine: 1.32 against 1.39 while the uplink is idle (4 seeds); after the other changes, 1.28 against 1.31 if always on, and 1.33 if only for partners with under 64 possible swaps (3 seeds). Nothing in `fast-minority`. Always on, it would end the order of files for a fast member's whole job |
| Rarest first for everybody | The last 5% took 0.3 s longer than at the full rate, instead of 1.0 (one run, 100 ms). It ends whole files |
| No lowering of the target for two rotations after a drop, or in the last eight; and new partners count towards a raise at once | `long-80` 1.18 against 1.17, 100 ms 1.36 against 1.34. The target does overshoot downwards in mid-job, but more partners lengthen the tail as much |
| No replacement of slow partners before the uplink has been saturated | No gain |
| A depth of 2 plus the swaps of one agreement | `long-80` 1.18, 100 ms 1.33: the same. It would halve a pair that the balance limits |
| 16 dials at once instead of 8 | 1.75 against 1.78 at 280 ms (3 seeds, shared machine), which is too little for the load on a slow uplink |
| No deferral of the last pieces to faster partners | 1.97 against 1.75 at 280 ms (one run) |

## What stands in the way

- **At 280 ms, 5.5 s of the start and 1 s of the end.** Candidates in the answer to the registration would save up to two round trips, or 0.05. The first swap's four and the credit window's growth follow from the promise that a stranger gets one block.
- **The end waits for the slowest of 30 connections.** With 0.1% loss, the last 200 pieces lose four or five packets, and a loss at the end of a write costs two or three round trips. Only a second request for the same piece would hide it, which the trade rule forbids.
- **Late members of `late-fast-joiners` are bound by supply.** Five slow members upload 85 pieces a second together, of which each of two or three fast ones needs 110, and they hold a third of the pack. No choice of pieces or partners moved it:
  2.68 before, and 2.45 to 2.73 with three variants (one run each, before the origin's changes).

The simulator has the depth, the targets by rate and the final rarest picks. It has no probe that is bound by slow start, and no limit on answers.
