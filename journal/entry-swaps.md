# Admitting 1.2 million members

## Problem

A member needs a piece before it can swap, and only the origin gives. 25 minutes of 20 MB/s are 25 kB for each of 1.2 million members, control
traffic included. A first piece of 256 KiB costs 276 kB, so `publish` cut pieces to 32 KiB. That slows every pair, makes the file table 47 MB, and
leaves uneven swaps little to give. Registration with the rate probe cost 17 kB by itself.

## Options

Simulated: `festival` with 1.2 million members at `--scale 256`, steps of 15 s, all servers within the budget. Everybody arrives within 10 minutes.
The 50 Mbit/s class sets the overall stretch p90. All rows probe only a sample.

| Option | Egress for the entry | 99% hold a piece | First copy | 50 Mbit/s: stretch p50 / p90 | Rule |
|---|---|---|---|---|---|
| Whole pieces of 256 KiB | 276 kB | Half after 215 min | 71 min | Under half complete after 5.5 h | Kept |
| Whole pieces of 32 KiB, as before | 35 kB | 62 min | 70 min | 1.33 / 1.47 | Kept |
| Barter, seed of one 16 KiB block | 20 kB | 43 min | 84 min | 1.28 / 1.34 | Kept |
| **Barter, seed of 4 KiB** | 7.6 kB | 24 min | 69 min | 1.20 / 1.25 | Kept |
| Relay without a seed | 0 | 13 min | 60 min | 1.47 / 1.63 | Broken |

The two rows of whole pieces need `--piece-scale 256`, which makes their pieces 8 and 64 MiB, where the others have 2 MiB. The rows of barters precede the
[last two changes](#what-each-change-gained), and their stretch varied between seeds for the reason given there.

- **Relay.** The newcomer agrees two ordinary swaps of pieces that it does not hold, and forwards each block. It needs no origin and no change at its
  partners, and everybody is paid. But a swap must be agreed when each side holds a piece. It was simulated as a barter without a seed, in 4 steps.
- **An entry ticket** has the same cost, and makes a member give a whole piece for nothing or for a token. Not simulated apart.
- **Small entry pieces beside large ones.** If a small one buys a large one, a cheater sells one block to everybody and gets a pack for a sixteenth. If it
  buys only small ones, the crossing to a large piece remains, and that is the barter. Not built.
- **Sixteen newcomers share one piece**, a block each, so the seeds are the first copy. It alone would not delay that copy. But a member that has the piece
  leaves, so each pair that cannot connect costs the origin two blocks: by calculation 50 to 75 kB a member where 20 to 30% of pairs fail, and four times that with
  pieces of 1 MiB. A cheater costs 15 blocks. Not built.

## Decision

[The barter](../docs/design/entry-swaps.md) with two members that already trade. Its cost does not depend on the piece size, any two partners will do, and
they get whole pieces that they lacked. Its swaps are entries of the existing log, so the proof of the pair bound needed no change.

A seed of one block misses the target by 18 minutes, and the tree has no smaller leaves. SHA-256's chaining value verifies the end of a block
without its start, so fragments needed no new manifest. The price is that a fragment can be verified only after the earlier ones, which [an interrupted swap](#interrupted-swaps) lacks.

The first copy no longer doubles as first pieces. It takes 42 minutes by itself and now ends after 68, and the 200 Mbit/s class, which waits for it, has a stretch of 1.8.

## What each change gained

Each row adds to those above it. Simulated, with steps of 5 to 15 s.

| Change | Effect |
|---|---|
| Barter, and probes for one member in nine | 90% admitted after 25 min, with 0.1% of the first copy sent. Members that ran out of swaps made 5 handshakes each at the origin, and introductions took the rest |
| A released member stays away until the first copy should end | 1.0 handshake each; 90% after 22 min; 6% of the copy after 30 |
| Introductions at most every 60, 180 or 400 s (built: 360) | 90% after 18.2, 17.3 or 17.1 min; 15, 21 or 24% of the copy |
| Newcomers replace partners instead of keeping the first ones | 99% after 23 min instead of over 30 |
| That absence has a floor | Without it, one run never finished: at 99.6% of the copy the delay was seconds, and handshakes took the whole budget for 6 hours |
| The origin schedules the starts | 99% after 24 min instead of 45; the 50 Mbit/s class's p90 from 1.39-1.45 to 1.25 in one seed, but 1.37 or worse in three others. The queue for seeds fell from 350 s to 36 s |
| Half of the first copy's recipients are a sample, not the fastest | That p90 was 1.24-1.26 in three seeds of four. In the other, 9% of the pieces were assigned again after 2.5 hours. That scale has only 16 sessions |
| Newcomers are not introduced before their start | At `--scale 64`: 99% after 22.7 min instead of 23.3; their wait from 21 to 13 min; 25% of the copy after 31 min instead of 21% |

Wrong guesses:

- That the seed would be the cost. It is 7.6 of 20 kB. Each member may cost 17 bytes a second in all, so any retry loop is fatal.
- That admitting sooner is always better. Members that enter while no new piece does soon all hold the same few. 2% then found no two partners that
  differed, and the relay, which admits fastest, had the worst stretch of the barters.
- That the fastest members are the best recipients of the first copy. They are when everybody gets a piece of it.

Review and the audit found three faults: a member went on requesting fragments of a piece that a resumed swap had brought; a silent newcomer counted as a productive
partner and could reserve a piece for ever; and assist held back a whole piece for each member that had not yet arrived.
Of 200 seeded entry histories, and 33 with NAT or members' actions, none had a violation. The latter showed that a pack of under 32 pieces made newcomers wait for a barter that no partner accepts.

## Interrupted swaps

They were first written off, since a newcomer that has crashed has nothing to send, and the histories excused that. It was taken for rare. Without the excuse 8 of 16 entry histories
failed, six of them with a pair that was exhausted for good: two write-offs of 4 KiB leave less than the one block of credit that a first piece needs.

| Option | Verdict |
|---|---|
| Do not count a lost fragment | The pair could then be two pieces and a fragment apart |
| Repay with any fragment | Not the swap that was agreed |
| Wait until the newcomer has the whole piece | The pair is blocked meanwhile, and a correction or a skip means that it never has |
| A file of fragments | A fourth sync in each swap, and its own rules for deletion and rollback |
| **The fragment goes into the pair's record** | Chosen. That record is synced before the request anyway, and drops it with the swap |

A resumed proof has up to 12 KiB of the same block. A partner that requests out of order can get those early, once, which with the fragment is the one block that any new peer gets.
An independent run found the price: bytes of a taken-down film stayed in the ledger, in open records and in the superseded batches of its log. With a takedown, the records now lose their fragments after
the five minutes that owed pieces get, and the file is rewritten (`TestTakedownRemovesTheFragmentsInANewcomersLedger`).
A newcomer's record is 12 to 40 KiB during its barter instead of 100 bytes. `TestInterruptedEntrySwapIsResumedFromTheNewcomersRecord` and
`TestEntrySwapThatIsStatedWithAWholePieceIsNotResumed` replace `TestInterruptedEntrySwapIsNotResumed`.

## Real processes

One run each, on five cores of a busy machine. `absent_members=0` gives whole first pieces.

| `entry-flash-300`: 200 kB/s | Whole pieces | Entry swaps |
|---|---|---|
| Wait for the first piece: median, longest | 239 s, 468 s | 102 s for the 237 that bartered, 158 s |
| A barter; the simulator's model | | 26.7 s; 26 s |

That run of entry swaps was stopped after admission. An earlier build, without the schedule, took 226 s for the last member, completed all 300 within the 600 s and had no violation.
With whole pieces 166 completed, on a busier machine.

| `entry-100`: a fifth misbehave | Whole pieces | Entry swaps |
|---|---|---|
| Honest members complete; violations | All; 0 | All; 0 |
| Share of the pack from peers: free rider, staller, corrupter, holdings liar | 0.4%, 37%, 25%, 40% | 0.4%, 29%, 20%, 25% |
| The same from the origin, which rescues them until the run ends | 8%, 72%, 69%, 71% | 9%, 78%, 83%, 51% |
| Honest stretch p90 | 1.17 | 1.42 |

That origin is idle and the job takes 3 minutes, so a barter only costs time, and more with cheaters: a newcomer used 2.8 seeds. That is why it needs 5 minutes to save.

## The festival itself

120,000 members did not barter, because their first pieces are part of the first copy and so cost no egress. But they cost time. 200 members arrive each second, and the budget has 65 pieces for them.

| Option | The median wait, by calculation |
|---|---|
| Whole pieces of 256 KiB in order of arrival | 10 min; 13 with the coordinators' bytes and faster members first |
| The newest first | 8 min, and over 30 for the first to queue |
| Pieces of 64 KiB | Near 0, with four times the file table and the swaps |
| **Barter** | 20 kB of the 100 that each arrival has, so only the search and the barter: 1 to 2 min |

So members also barter if half of them would queue for 5 minutes, which at 20 MB/s begins with 46,000. Simulated, means of two or three seeds, before and after. The later builds also
[confirm rare pieces](extra-copies.md); the barter alone gave 116 s, 1.12 and 1.50 copies in one seed at `--scale 64`.

| | Median wait, s | Stretch p50 | Stretch p90 | Origin copies |
|---|---|---|---|---|
| `festival --scale 16` | 796, 111 | 1.114, 1.090 | 1.151, 1.103 | 1.35, 1.16 |
| `--scale 32` | 794, 112 | 1.115, 1.091 | 1.148, 1.105 | 1.30, 1.26 |
| `--scale 64`, with the NAT of `homes-100` | 805, 115 | 1.123, 1.096 | 1.164, 1.123 | 1.32, 1.35 |
| The same with that of `cgnat-200` | 837, 119 | 1.141, 1.107 | 1.340, 1.255 | 1.45, 1.47 |
| `households --scale 64` | 45, 105 | 1.105, 1.105 | 1.130, 1.130 | 1.54, 1.10 |

Completion did not change, and whole files at half fell by under a point. Where arrivals are spread, a member waits a minute longer, and the origin saves the first pieces after the first copy.
No real run had this rule; the barter is that of `entry-flash-300`. A member of 0.5.0 derives the former rule, and so asks for a whole piece. If the origin releases it first, it returns only after the first copy.

## The simulator's scale

`--scale` kept members × piece size, because that product is the cost of first pieces. With entry swaps it no longer is, so `--piece-scale` keeps the pieces finer.
Every per-member cost at the servers is multiplied by the scale; handshakes at the origin were not. `festival` with 1.2 million members, steps of 30 s:

| `--scale`, `--piece-scale` | Members; piece | Stretch p50 / p90 / p99 | 99% admitted |
|---|---|---|---|
| 256, 256 | 4,687; 64 MiB | 1.155 / 1.37 / 2.34 | 29.5 min |
| 256, 32 | 4,687; 8 MiB | 1.121 / 1.33 / 2.54 | 23.5 min |
| 256, 8 | 4,687; 2 MiB | 1.118 / 1.29 / 2.35 | 23 min |
| 64, 8 | 18,750; 2 MiB | 1.116 / 1.23 / 1.89 | 22.5 min |

Each is one seed. Completion was 97.0% in all. Every refinement lowered p90, so a scaled figure is probably an upper bound; the last one by 0.06, through the origin's 64 sessions instead of 16.
Admission alone stays at 22 to 22.5 min at 32 and 4 (two seeds), and at 16 and 2 (75,000 members). Whole runs at 32 and 4 exist only for the build before the last two changes, and took 36 to 41 CPU minutes each:
`festival` had 1.139 / 1.30 / 1.95 and needed 29.5 min, `households` completed 86.4%, and `households-uneven` 93.5%.
With uneven swaps a finer piece scale also leaves a recipient fewer donors' pieces: `households-uneven` completes 91.1% at 256 and 8, and 93.5% at 64 and 16.

Most phases of a step were shorter than the wake-up of a thread, so 32 cores did the work of 2.6. Workers now spin between phases. The first 8 hours of
`festival --scale 16` take 36.8 s (36.8-37.3) instead of 78.6 s (71.9-85.1) on 32 quiet cores, for 366 CPU s instead of 201. Allocating uplinks over dense arrays gained nothing on one
core with 937 members (15.3 s against 15.5 s). The profile is flat beyond that: 29% allocation, 30% choice of pieces, 17% the partner policy.

## What stands in the way

- 20 kB a member are 20 of the 22.5 minutes: 7.6 kB the seed with its handshake and proof, 3 kB registration, 2 kB the origin session, and the rest probes, reports and introductions.
  Fragments of 2 KiB would save 2 minutes and double the barter. A seed in the origin session would save 2, but the sessions would have to stay open.
- Without probes the origin cannot admit fast members first, so the 50 Mbit/s class waits like the others.
- The simulator does not count signals for hole punches, or trade the file table first. A newcomer's candidates come mostly from gossip, whose signals a partner relays.
