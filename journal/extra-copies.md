# Copies beyond the first

## Problem

`lab-200` cost 1.35 to 1.45 origin copies, and 0.4.0 had needed 1.2 to 1.3. The [handover](lost-origin.md) was new, and no log line showed it. It has one now.

**The limit** is about 1.12 on the wire. Headers, TLS and proofs add 6%, spurious retransmissions 1 to 3% (acknowledgements wait behind the members' uploads), and handshakes,
statuses and samples the rest. Nine runs had 11 to 19 hundredths of a copy between payload and wire.

## Where the copies went

The traces show who held a piece when the origin sent it again. Real, 200 members with an eighth of the pack at a sixteenth of each rate, one run:

| Holders below 70% of the pack | None | 1 to 3 | More | The recipient's last 5% |
|---|---|---|---|---|
| Copies | 0.60 | 0.48 | 0.14 | 0.16 |

So there are two causes.

1. **False alarms.** A sample asks the 48 fastest of 144 members. The holders that will stay are the slow ones, which it does not ask.
2. **Pieces really stay in one class.** Members pair by rate. In a second run, the 150 slower members got 2.6 copies from the 50 faster ones, but two thirds of that during the first
   copy, when everybody wants the same few pieces. From 3 s after it, only 4 to 32 of them swapped with a faster partner in any 3 s. A fifth of the pack had not crossed when the faster class finished.

## Options

| Option | Result | Kept |
|---|---|---|
| **Ask up to 192 further members before a piece is sent again** | Simulated `lab-200`, 6 seeds: 1.154 copies become 1.074; `long-80` 1.073 become 1.059. The scaled run: payload 2.42 becomes 2.26, one run each | Yes |
| Ask all of them in every sample | By calculation 0.025 copies in `lab-200`, and 0.14 in the scaled one | No |
| Let a rare piece wait for its recipient even if a respondent is finishing | No change in simulation. Two tests then miss withheld pieces | No |
| A quota of picks for pieces that only leaving partners hold | See below | No |
| The origin names the endangered pieces to the slower members | Not built. Their late swaps with faster members were 250 pieces, for 160 that were missing, so nearly each would have to hit | No |

A confirmation only removes pieces from the list, so a false reply can do what one in the sample could. A rare piece that most finishing respondents lack is sent again without it: each of them would otherwise need a rescue.

**Cheaters.** At first every reply counted, also the recipient's. Among 152 further members some pass nothing on, and the false alarms had been what spread their pieces. Simulated, 24 and 12 seeds:

| Whose reply counts | `misbehaving-200`: stretch p90, p99; whole files at half | `lab-200`: origin copies |
|---|---|---|
| No confirmation | 1.39, 3.08; 72% | 1.150 |
| Any member's that lacks over 30%, as in the real runs below | 1.47, 3.61; 67% | 1.071 |
| Not the recipient's | 1.45, 3.36; 69% | 1.093 |
| **Nor that of a member that was rescued or demoted, or got over a quarter of its pieces for nothing** | 1.38, 3.08; 73% | 1.095 |

**The quota.** Each `Pick` earned 0.02 to 0.04 of a pick, and a whole one allowed `sampleLeavingPieces` while the origin was up. A first pair of runs with 120 members and 0.05 had 0.07 extra copies against 0.14,
and the scaled run a payload of 2.05 (0.02) and 2.07 (0.04) against 2.26. That did not hold at full size, and in simulation it took 1 to 5 points of whole files from `long-80`.

## Results

Real `lab-200` on 32 cores, seeds 1 to 3, alternately. A run began every 50 s, beside the slow members of the previous ones, and the cores were up to 91% busy. The later builds also have [the coordinator's surge](one-budget.md#a-crowd-at-an-idle-coordinator).

| Build | Stretch p50 | Stretch p90 | Origin copies | Payload | Handed over and assigned again |
|---|---|---|---|---|---|
| 8e918c83 | 1.139, 1.165, 1.167 | 1.31, 1.36, 1.40 | 1.35, 1.38, 1.45 | 1.19, 1.20, 1.26 | Not logged |
| **4837e09a** | 1.125, 1.117, 1.114 | 1.40, 1.28, 1.23 | 1.34, 1.30, 1.22 | 1.19, 1.17, 1.10 | 0.03, 0.02, 0.01 |
| With a quota of 0.03 | 1.116, 1.112, 1.118 | 1.26, 1.23, 1.23 | 1.49, 1.25, 1.21 | 1.32, 1.14, 1.08 | 0.05, 0.02, 0.02 |

Whole files at half were 68-73%, 63-71% and 64-71%. Real `origin-lost` completed 99, 100 and 99 of 100 members, and 8e918c83 100, 99 and 100: [the last member](lost-origin.md#the-last-member) depends on parity.

Two such runs at once on 32 cores measure only the machine. They did show that members short of CPU time lag and then buy up to 24 copies of matched rescue, in both builds.

## What stands in the way

- The wire's 0.12 and the padding's 0.02 leave nothing of a target of 1.15.
- The rest, 0.04 to 0.25 copies, is neither handover nor lost pieces, and so rescue. It follows the stretch of the 200 Mbit/s class (1.8 to 2.9), whose last pieces are at slow members.
  Its 16 members have rescue shares of 0.16 copies together. The runs did not record who got it.
- Where the classes separate, each boundary costs up to 0.3 copies. Only swaps across it would save those.
