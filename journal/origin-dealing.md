# Dealing the first copy, and rescue

Figures are ranges over seeds 1-3 in the simulator unless marked real. Each table compares builds that differ only in the change named.

## Who gets the first copy

The first guess was shares in proportion to upload rate. It is wrong in opposite directions for the two budgets.

| Weight | lab-200: stretch p90 / p99, pieces dealt again | lab-200-tight: stretch p90, origin copies |
|---|---|---|
| rate | 1.26-1.34 / 1.99-2.20, 72-112 | 1.26-1.31, 1.26-1.45 |
| rate, capped at 6 MB/s | 1.27-1.29 / 2.15-2.25, 164-245 | 1.22-1.23, 1.19-1.34 |
| rate, capped at 1 MB/s (nearly equal shares) | 1.30-1.32 / 2.57-2.83, 133-326 | 1.16-1.17, 1.09-1.16 |
| square of the rate, capped at 6 MB/s | 1.24-1.36 / 1.78-1.83, 3-72 | 1.32-1.39, 1.11-1.52 |
| **square, capped at a third of the budget** (with trimmed surveys) | 1.26-1.32 / 1.83-1.89, 13-34 | 1.17-1.18, 1.13-1.14 |

With an ample budget, a piece dealt to a slow member is the last to reach the fast ones. With a tight one the fast members hold everything dealt so far, so the only thing a slow member can pay them with is a piece straight from the origin. Without its share, the slow class was cut off: up to 594 of 1,466 pieces were held by none of its members when the others left. One cap relative to the budget gives both behaviours.

## Pieces that the swarm loses

A member that lacks only one piece cannot buy it, since a holder of that piece is complete. Left to rescue, an extinct piece costs one grant per member, and every member first idles until it is starved. The origin therefore samples bitmaps.

| Surveys | honest-150: stretch p90, origin copies | lab-200-tight: stretch p90 |
|---|---|---|
| until one finds no loss | 1.41-1.54, 1.25-1.27 | 1.37-1.49 |
| again when a quarter of the members have left | 1.41-1.54, 1.24-1.27 | 1.31-1.37 |
| **again when anybody has left** | 1.28-1.29, 1.08-1.09 | 1.26-1.31 |

Wrong guess: that pieces are lost only at the start, by crashes and withholding. Most are lost when a fast class completes, and its last five members can take hundreds with them.

Sending lost pieces to the respondents that hold the most, instead of by weight, made no difference in simulation (lab-200 p90 1.26-1.32 against 1.26-1.28). Doubling the threshold for "lost" dealt a quarter more pieces again and gained nothing. Members that claim every piece hid withheld ones in one seed of misbehaving-200 (p90 2.73, 10 pieces found), so the eighth of the replies with the most pieces is ignored.

## Rescue

The first plan was a swarm-wide permutation beyond a small allowance. A straggler lacks a few percent of the pieces, so most offers from a permutation would be declined, each at a round trip. Instead the member names candidates and the origin takes the one dealt least recently, which is the same order.

A permutation alone does not stop liars either: it repeats, and each liar ends with a copy. The limit is a share of one copy among the active members, with a reduced rate beyond it. In misbehaving-200 (real), members that always claim starvation got 3-7% of the pack from the origin.

Faults that only real runs showed:

- A batch was a quarter of the candidates, and near the end the candidates are all that is missing. The tail was geometric, with a starvation timeout per round: a demo of six members waited about 30 s at 98%. The last pieces now come in one batch.
- Partners that agree and never deliver took turns at reserving an honest member's last pieces. It looked able to trade and stayed at 99% for 65 s; the slowest member finished at 248 s. Counting the time since the last completed swap, and asking for reserved pieces too, made that 189 s.
- Candidates that were in flight when named were granted again after their receipt, costing a lone member up to 9% extra.
- On links of 200 kbit/s a briefly starved member asked again every 100 ms, ten times before one swap could finish: rehearsal-pack with 200 members cost 31.6 copies. Waiting one swap time, doubled while no swap follows, gave 24.0 (one run each, with the endgame below, on a saturated machine). A later build that also scales the stall timeout to the observed pace gave 18.7.
- An unknown upload rate counted as 1 MB/s. Squared, against a measured 60 kB/s, it took nearly the whole first copy of a two-member swarm. It now counts as the median. Two equal links were then still dealt 2:1, so among up to four members rates near the median count as equal.

## A pair that keeps crashing

In pair-crash the split was even until the crashes began, ended at up to 240 to 130, and one member missed the deadline. The traces show two causes. The pair resent the same halves after every crash ([swap-log.md](swap-log.md)). And a restarted member that owes several halves writes them before its pacer knows the link, which fills the router's queue for longer than the process lives. Its handshake and receipts wait there, so the origin deals to the other member.

Real peers on a saturated machine. The deadline is 150 s.

| Build | Runs in which both finish | Later member |
|---|---|---|
| before, also with the highest claim and the queue position kept across restarts, or with equal weights | 0 of 10 | |
| resumed receipts synced | 3 of 3 | 146-150 s |
| that, and the pacer started at the saved rate | 0 of 3, and 0 of 3 with the next row's change | |
| that, and a census rescues what no swap can supply | 3 of 3 | 140-150 s |
| **the same; the rescue outlasts a new demand, and a small swarm is surveyed without delay** | 6 of 6 | 131-147 s |

Weights could not help, because the slow member was limited by its window of pieces without a receipt. With the saved rate, members received 1.06-1.23 packs and still lacked pieces. A known slow rate lengthens the store's commit interval to about 1 s, so the crashes probably discarded what had been paid for.

## Endgame

Real peers, 32 quiet cores, seeds 1-3, alternating builds. Runs were cut at 25 s (31 s for misbehaving-200), when the 50 Mbit/s class, which holds the swarm's p90, has finished. The figures are that class's.

| Build | lab-200 stretch p50 / p90 | origin copies so far | misbehaving-200 stretch p90 |
|---|---|---|---|
| shares by rate | 1.25-1.37 / 1.39-1.54 | 1.21-1.27 | |
| squared shares, carriers and trimmed surveys | 1.19-1.21 / 1.35; one run on a disturbed host 1.46 / unfinished | 1.16-1.18 | |
| a later build, without the endgame | 1.14-1.15 / 1.34-1.39 | 1.16-1.20 | 1.39-1.58 |
| **the same with the endgame** | 1.13-1.14 / 1.22-1.24 | 1.22-1.26 | 1.21-1.32 |

A fast member's last pieces are reserved at its slowest partners, and it is not starved while those swaps are open. Asking the origin after one starvation timeout buys 0.13 of stretch for 0.07 copies.

## Rescue at arrival

In cluster-100, real members take several pieces each from the origin, and simulated ones take one. Wrong guess: the endgame. With 130 arrivals on one machine, 37 of 5,948 pieces beyond the first were among a member's last 8, and 99% came within 6 s of a process's start. Members of the two slowest classes took the most. A new member claims starvation before it has begun to trade. [partners.md](partners.md#starved-before-trying) has the fix.

## A crowd at the origin

The 120,000-member rehearsal showed origins accepting eleven times as many connections as members arrived. `BenchmarkFlashCrowd` reproduces it in one process with the product's client: 2 MB/s, 16 KiB pieces, 1,000 arrivals a second. One run each, the three cases side by side.

| Case | Handshakes per member, before / after | Origin bytes per member | Seconds until all have a piece |
|---|---|---|---|
| 1,800 members, 4 origins of 200 sessions | 4.97 / 1.93 | 24,815 / 20,005 | 23.2 / 20.3 |
| 3,600 members, 1 origin | 1.60 / 1.13 | 18,870 / 18,241 | 34.7 / 33.5 |
| The same with 1,600 sessions | 1.77 / 1.62 | 19,355 / 19,169 | 35.6 / 35.2 |

The first row is mostly the gain of dialing one origin in a large swarm. The second is that of stating the queue time, without which a waiting member took 10 s of silence for a dead connection. What remains is one return for each released member, which is the price of bounded memory. Deciding by the size of the roster was rejected: a trial with three devices and 120,000 invitations needs every origin.

**Wrong guess:** that handshakes had used most of the rehearsal's budget, and that early return times were the main cause. A handshake costs the origin 1.6 kB, so they were about a third. Another third was rescue for members that had not yet tried to trade.

## Aborted transfers

In `pair-crash-large-pieces` a process lives 1.3 s and a piece takes 0.82 s of the whole budget. Real processes, seeds 1-3, deadline 120 s.

| After an aborted transfer | Runs in which both finish | Later member | Origin copies |
|---|---|---|---|
| Wait for the pacer | 2 of 3 | 119-120 s | 1.35 (seed 1) |
| Deal at once, and leave the pacer alone | 2 of 3 | 117-118 s | 1.58-1.63 |
| **Deal at once, and charge the pacer** | 3 of 3 | 104-106 s | 1.37-1.40 |

In the second row the pacer soon started another transfer, the two shared the budget, and the next crash aborted both. Resuming a piece from its verified blocks would need partial pieces on disk, and gains nothing at a real crash rate.
