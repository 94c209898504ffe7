# Whole files first

## Problem

With rarest-first over the whole pack, a member at 98.4% had none of its 14 films. The median member
had 10-19% of its bytes in whole files at half of the pack. The goal was 75%, and 85% at four fifths,
for at most 2% more stretch or origin copies.

## Method

The options were compared in simulation, with uneven links and departures on completion:

| Name | Scenario |
|---|---|
| lab | `lab-200`: 1,465 pieces |
| festival | `festival` with 600 or 1,000 members, 6 GB in 1 MiB pieces, 270 minutes and 20 MB/s |
| households | `households` with 500 members and 4 MiB pieces: late arrivals, nights offline and NAT |

"Whole" is `whole_file_share_at_50`. Between seeds, origin copies vary by about 5% on festival, and
stretch p90 by 3% on the other two, so smaller differences in single runs mean nothing.

## The member's order

Each member orders groups of adjacent files at random, and takes the rarest piece of the earliest
group that a partner can supply. No swap that was possible becomes impossible.

| Option, on lab (5 or 6 seeds) | Whole, mean and worst | Stretch p90 | Copies |
|---|---|---|---|
| Rarest-first | 10%, 9% | 1.347 | 1.086 |
| Own order | 81%, 75% | 1.325 | 1.112 |
| With 5% of the picks rarest-first | 79%, 73% | 1.336 | 1.098 |
| With 10% | 77%, 71% | 1.337 | 1.100 |
| 5%, groups of at least 32 pieces | 79%, 71% | 1.334 | 1.100 |
| 5%, groups of at least 96 pieces | 77%, 72% | 1.316 | 1.090 |
| 5%, 32 pieces, small groups tend to be early | 81%, 80% | 1.341 | 1.151 |
| 5%, 32 pieces, large groups tend to be early | 80%, 79% | 1.339 | 1.088 |

Chosen: 5%, large groups early, no minimum. With no rarest picks, festival's stretch p99 was 1.46
against 1.30; with 5% it was 1.37. Small files first was the guess, but it makes every member leave the
same large files for last. Large files first delays the first whole file, which was not measured.

## The origin's order

The origin sent its first copy in random order, so no large file existed in the swarm until nearly all
did. That is harmless at the festival, where the copy takes an eighth of a typical download. With the
default budget and a 6 GB pack it takes as long as the download, and no order of the members helps:

| First copy (1,000 members, one seed) | Whole at 50% and 80% | Stretch p90 | Copies |
|---|---|---|---|
| Random, rarest-first | 19%, 35% | 1.105 | 1.102 |
| Random, own order (five variants) | 23-24%, 61-63% | 1.104-1.107 | 1.099-1.163 |
| File by file, own order: chosen | 91%, 98% | 1.108 | 1.133 |

Each origin still has a random share of the pieces, so a dead origin's loss stays scattered.

## The operator's order

A round model with equal members had suggested that one order for all is free if a tenth of the picks
are rarest-first. With uneven links it is not. The test case is the worst one: 14 films, 95% of the
pack, all in the published order.

| Option, on festival (1,000 members, one seed) | Whole | Stretch p90 | Copies |
|---|---|---|---|
| No published order, 10% rarest | 84% | 1.121 | 1.28 |
| One order for all, 10% rarest | 82% | 1.156 | 2.90 |
| The same, 5% | 82% | 1.174 | 2.75 |
| The same, and the origin compares a piece with its neighbors, not the whole pack, to call it lost | 82% | 1.339 | 2.18 |
| Half of the picks in the published order, half in the member's own | 69% | 1.122 | 1.27 |

The guess behind the fourth row was that the origin resent late films by mistake. They were really
scarce: without those copies, members starved and were rescued instead. The last row keeps two films
unfinished at all times and halves the speed of the opening film. The chosen form is one list that
alternates a published entry with as many bytes of the member's own order. It gave 1.123-1.126 and
1.20-1.66 copies with 600 members, against 1.118 and 1.17-1.21 for rarest-first (two seeds).

On households, a late member took the opening film, which everybody had, and then had nothing to give:

| Option, on households (two seeds) | Stretch p90, published order | Without an order |
|---|---|---|
| Rarest-first | | 1.173, 1.229 |
| Alternating | 1.381, 1.415 | 1.204, 1.204 |
| The first 1% of the pack rarest-first | 1.297, 1.338 | 1.208, 1.238 |
| Rarest-first while the partner needs under 1% of the pack, and half of what it offers | 1.244, 1.304 | 1.222, 1.215 |
| The same with 0.2% | 1.267, 1.252 | 1.222, 1.221 |

The last rule is used, but only under a published order: without one it added 0.03 copies on festival
in each of three seeds. So ordering the whole pack still costs about 5% of stretch.

The code of the rejected rows is in the commit "Try other file orders, selected by environment variables".

## Results

Simulated, each against `policy.piece_choice=rarest` in parentheses. Every feasible member completed in
all of these runs, and in two or three seeds each of 12 more scenarios with faults and NAT.

| Scenario | Seeds | Whole at 50%, 80% | Stretch p90 | Origin copies |
|---|---|---|---|---|
| `festival`, 7,500 members, 4 MiB pieces | 1 | 94%, 97% | 1.153 (1.156) | 1.108 (1.108) |
| `households`, the same | 1 | 93%, 97% | 1.140 (1.142) | 1.498 (1.498) |
| `festival`, 300 members, 183,106 pieces | 1 | 93%, 97% | | |
| The same with 14 films | 1 | 81%, 94% | | |
| `lab-200` | 16 | 81%, 94% | 1.333 (1.326) | 1.100 (1.095) |
| `lab-200`, 80 members | 12 | 81%, 93% | 1.270 (1.271) | **1.098** (1.072) |
| `lab-200`, 40 members | 16 | 80%, 93% | 1.239 (1.235) | **1.160** (1.063) |
| `lab-200`, 20 members | 12 | **73%**, 91% | 1.255 (1.232) | **1.457** (1.272) |
| `lab-200-tight` | 8 | 92%, 92% | 1.200 (1.195) | **1.253** (1.166) |
| `nat-200-coordinators-down` | 2 | 82%, 94% | **1.650** (1.519) | **1.155** (1.093) |
| `wan-80` | 8 | **42%**, 85% | 1.154 (1.163) | **1.192** (1.120) |
| `cluster-100` | 1 | **2%, 2%** | 1.302 (1.284) | **24.3** (23.8) |

Of all 7,500 members of `households`, 86.28% completed (86.31%). A pick among 183,106 pieces and 16
partners takes 2.9-3.3 µs (2.6), by `BenchmarkOrderedDownload` on a busy machine.

With real processes, alternating with the preceding build (in parentheses): `lab-200` with 40% of the
uplinks at 5 Mbit/s, 40% at 10 and 20% at 20, on two or four cores of a busy machine. Every member
completed, with no violation. The last pair was short of CPU, so its stretch and copies mean little.

| Members, seed | Whole at 50%, 80% | Stretch p90 | Origin copies |
|---|---|---|---|
| 50, 1 | 76%, 92% (10%, 23%) | 1.146 (1.172) | **1.136** (1.093) |
| 50, 2 | 75%, 92% (10%, 21%) | 1.134 (1.158) | **1.203** (1.088) |
| 100, 1 | 79%, 93% (10%, 22%) | 1.94 (2.44) | 1.157 (1.267) |

Two overloaded runs of 40 members with the default links gave 77% and **72%** at half.

The bold figures miss the goal, and two remedies failed:

- In a small swarm, the extra copies are probably pieces that fast members take with them. Taking first
  what only a partner with 1.5 times the others' pieces holds gave 1.122 copies with 40 members, but
  only 76% whole (commit "Try taking exclusive pieces first from a partner that is far ahead").
- `wan-80` and `cluster-100` have few files, of very unequal sizes. Not favoring a file above a quarter of
  the pack gave `wan-80` 59% at half, but 75% at four fifths and 1.30 copies.

## Skipping and removing

These were decided by argument, not measurement.

| Question | Rejected | Chosen |
|---|---|---|
| What names a file | Its index, which a correction changes | Its path or a directory's |
| How the command line reaches a peer | A socket, which a stopped peer lacks | A file that the peer polls |
| Pieces shared with a neighbor | Dropping them: the neighbor could never be verified again | The removed file becomes a sparse partial file, a state that repairs, moves and corrections already handle. It frees no space on exFAT |
| Pieces owed | Writing the swaps off, at the partner's cost | Stop offering first, and delete once the ledger owes none. Waiting only for unanswered requests was not enough: in one run of 20 the audit found a swap agreed for a deleted piece, since requests can cross |
