# A swarm that loses its origin

## Problem

With 40 real members (20, 8 and 4 Mbit/s; 40 MB), the only origin was killed when the first member was complete. Only the 6 fast
members finished. The other 34 all stopped at 98.3%: the fast class had left with 21 pieces that had never crossed to the others.
Only the origin's resend repaired that, after the fact.

One extinct piece strands everybody, so a method must leave none, and cost a healthy swarm at most 1% of stretch and 0.2 copies.

## Options

Simulated, 8 or 12 seeds. "40" is the swarm above. "Spread" has 100 members with uplinks of 5 to 200 Mbit/s, each ±30%, and 96 MB.
The simulator loses fewer pieces than real processes do: without a change, 1 of 12 runs of "40" failed, and 9 of 12 of "spread".

| Option | Complete after the loss: 40, spread | Healthy "spread": stretch p90, copies | Healthy "40": p90, copies, whole files at half |
|---|---|---|---|
| None | 90.6%, 31.9% | 1.191, 1.144 | 1.116, 1.065, 78% |
| Equal shares of the first copy | 86.9%, 65.4% | 1.307, 1.180 | 1.218, 1.077, 73% |
| The first copy mostly to slow members | 97.8%, 98.4% | 1.377, 1.306 | 1.435, 1.076, 68% |
| 3% parity pieces, ideal code | 97.7%, 98.9% | 1.176, 1.188 | 1.107, 1.108, 73% |
| Members always take first what only partners above 75% hold | 97.5%, 84.0% | 1.182, 1.121 | 1.118, 1.067, 68% |
| The same from 50% | 97.5%, 98.8% | 1.174, 1.118 | 1.114, 1.066, 68% |
| The origin hands such pieces over from 75% | 97.8%, 97.8% | 1.172, 1.268 | 1.115, 1.074, 76% |
| The same from 85% | 97.5%, 97.5% | 1.174, 1.175 | 1.118, 1.067, 77% |
| **That, and members change their choices only without an origin** | 98.1%, 99.3% | the same | the same |

The code of these rows is in the commit "Try parity, slower seeding targets and handovers in the simulator".

- **Seeding across rate groups** costs 10-29% of stretch, since the fast class then gets its pieces through slow uplinks.
- **Parity** works as well as the handover here, for 0.04 copies. But it is a fixed margin: with 3 fast and 15 slow members, 14% of the
  pieces left with the fast ones. The row also assumes one code over the whole pack, at no cost. A real one has stripes of at most
  65,536 pieces, a decoding pass over 48 GB, parity on every member's disk, and files that are whole only at the end. It was not built.
- **Always choosing for the swarm** takes 10 points from whole files, because a member with eight partners cannot tell an endangered
  piece from one that its partners happen to lack. The origin can, from its samples.

## What each later change gained

| Change | Case | Before | After |
|---|---|---|---|
| The last 15% of the first copy avoids members that keep up with it | "40" with a budget of 1.5 MB/s, where the fast class finishes with the first copy | 56% | 97.5% |
| Taking exclusive pieces first without an origin | "40", origin lost 1 s after the first copy | 90.2% | 97.5% |
| The reserve for the neediest partner | Pieces that the last member of "40" lacks | 2-21 | 0 or 1 |
| The same, real, on overloaded cores | "40" | 39 of 40, the last at 94.6% | 40 of 40 in two runs |
| Counting a piece that only its recipient holds | 10 members | 10% | 94% |
| Beginning at 60% where slow members hold under six copies | 3 fast and 15 slow members in `systemsim`, origin lost at 75% | 2-3 of 18 | 16-18 of 18 |

The reserve costs time only during an outage: stretch p90 of "spread" is then 1.28 instead of 1.19. A first version kept a quarter of
the neediest partner's need and exempted any pair above half of it, and gained nothing. It has to be this member's part of that need.

A member that needs nothing heard nothing from the origin, so it could not notice a partition. The origin now repeats its status.

## Results

Real, 15 swarms at once on 32 cores. "40" completed 40 members in six runs and 39 in six, where the last lacked one or two pieces.
With 160 members, 160, 160 and 159 completed. A healthy "40" took 1.08-1.14 copies against 1.07-1.11 before, in six runs each.
Its stretch p90 was 1.30-1.43 against 1.23-1.61, which is within the noise of that machine.

| Simulated, healthy | Stretch p90 before, after | Origin copies before, after |
|---|---|---|
| `long-80`, 8 seeds | 1.114, 1.114 | 1.060, 1.071 |
| `festival --scale 32`, one seed | 1.132, 1.133 | 1.066, 1.105 |
| `lab-200-tight`, 8 seeds | 1.183, 1.196 | 1.192, 1.217 |

## Partitions

Simulated, six seeds: half of `origin-lost` is cut off from the rest and from the servers for good. The figure is the runs in which that half completes.

| Members | At 18 s, as the first finish: before, after | At 30 s: before, after |
|---|---|---|
| 40 | 0, 2 | 4, 6 |
| 100 | 6, 6 | 6, 6 |

A half of 20 members lacks about 20 pieces at the cut, which no choice can bring back. The handover keeps one copy of each piece among the slow members,
not one in every half of them. Here parity is better: with 3% the half completed in four of six runs at 18 s. A partition that heals always completes.

A later attempt, with 12 seeds of 40 members that are cut at 18 s, changed each of the two things that decide who holds a piece at the cut:

| Change | Runs in which that half completes, but for its last member | Origin copies without a partition |
|---|---|---|
| None | 3 | 1.06-1.07 |
| A quarter of the picks ignore the order of files, instead of 5% | 4 | |
| Half of them; all | 2; 2 | |
| The handover makes three holders among the slow members, instead of one | 5 | 1.08-1.20 |
| Six holders | 5 | 1.51-1.71 |

The guess that the order of files is the cause was wrong: plain rarest-first does no better. More holders cost every healthy swarm, and still fail in most runs. Neither was kept.
Without a code no rule is certain: a half can be sure of a piece only if over half of the members hold it, and at the cut the slow ones hold about a quarter of the pack.

`TestKnownIssueHalfOfASmallSwarmLacksPiecesAfterAPermanentPartition` has a seed that shows it.

## Failures

- **Keeping swaps for slower partners, and offering them only what none of them holds.** With 3 fast and 15 slow members and the origin
  lost straight after the first copy, 4 to 17 pieces of 258 still left. The wrong guess was that the giver knows better than the taker. A
  fast member had 4 to 6 slow partners, so half of its pieces looked endangered. The code is in the commits "Keep swaps for the partners
  that a member leaves behind" and "Try offering only the pieces that slower partners lack". Such a swarm stays exposed from the end of the
  first copy until its fastest member holds 60%, which [has since become 40%](bugs/handover-began-too-late-in-a-small-swarm.md).
- **A handover whenever every member has answered** cost "spread" 1.40 copies, since the last few members always lack the same pieces.
  It now needs a quarter of the swarm, or four copies, among the remaining members.
- **Trusting the slow respondents.** Two free riders among eight members would each have got 37% of the pack, and one slow member most of the end of the first copy.
  Handovers now count towards a member's free tenth. A swarm of about five, whose first copy already exceeds that, gets none and does not outlive its origin.
- **Trusting a receipt.** One run in ten of the history lost exactly one piece. Its recipient had discarded it as a duplicate of a piece requested in a swap, and that swap was
  then rejected. The recipient's next reply now decides.
- **A handover straight after the first copy** sent 88 of 258 pieces where 40 sufficed later.

## Two hops of knowledge

One real run in seven still lost ten pieces, when the origin died just before its handover. The guess then was a bias in the sampling of clustered pieces. The cause is the one under
[Failures](#failures): six slow partners that each hold a fifth lack a quarter of the pack by chance, so few of the picks go to the pieces that nobody slow has. Their partners' partners are
nearly the whole of a small swarm, and a sufficient sample of a large one. So without an origin each member tells its partners which pieces it and its slow partners hold, and both sides act on that:
the slow one takes the others first, and the fast one keeps swaps for them. That is the rule which had failed with one hop. It needs no recursion and no ageing, and costs nothing while an origin answers.

The product's code in virtual time, with 3 fast and 15 slow members, whose first copy ends after about 4 s. Runs in which a piece left the swarm:

| Origin killed at | Before | After |
|---|---|---|
| 5 s | 4 of 12 | 2 of 12 |
| 8 s | 8 of 12 | 1 of 48 |
| 11 s | 7 of 12 | 0 of 48 |

With 40 real members and the origin killed after 12 to 19 s, no piece left in eight runs. Two further runs are left out, because the whole machine stood still for a minute and the slow half missed the deadline.
The two rules were not measured apart. The large simulator shows no such loss with or without them, and does not model them.

## Whose knowledge counts

Straight after the first copy a piece still left in a quarter of the runs. The first guesses were that the slow members all take the same pieces, and that the fast ones give up waiting. A random choice and a threefold wait changed nothing: 4 of 16 runs against 5.

The cause was that the two sides count differently. A fast member unites what several slow partners retain, so it knows nearly exactly what is endangered, and keeps two swaps for each such piece. A slow member knows less,
takes many more pieces for endangered, and spends those few swaps on the wrong ones. So a fast member now announces that union to its slow partners, in place of its own retained pieces, which they ignored. The message is the same, and
with a member of 0.5.0 on either side the choice is the former one. Simulated runs in which a piece left the swarm, with 3 fast and 15 slow members:

| Origin killed at | Before | After |
|---|---|---|
| 5 s | 13 of 48 | 1 of 64 |
| 8 s | 0 of 16 | 0 of 32 |

In two more of the 64 a piece had not yet left the origin. It does not help [late members](bugs/late-members-without-an-origin.md), whose uplinks are too slow for what is left of the others' time.

## The last member

Each swap gives two members one piece. If the members together lack an odd number, one stays incomplete whatever they choose, so
40 members end at 97.5% in about half of the runs and 100 members at 99%. Requesting a last piece from several partners at once would
break that parity. It was rejected, because the second partner's piece would be paid for with a duplicate on purpose, which is a gift.

## Replaced test

`TestSampleAssignsAgainExactlyThePiecesThatDidNotSpread` expected no sample a minute after one without a loss. Samples now go on, so it
expects none within three intervals, and `TestSamplesWithoutALossBecomeRarer` bounds their number.

A model that wrote neither test reviewed this. The first check alone is weaker, and the second closes the gap; the contract changed on purpose.
