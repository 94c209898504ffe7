# Viewers that have lost their ledgers share too few partners (open)

- **Found by** the simulated live history 7100044, which failed in 5 of 15 runs. Most of its 14 members are rolled back within 15 s.
- **Symptom.** One or two viewers keep two partners, get a quarter to two thirds of the pieces, and never play steadily. They count their misses.
- **Cause.** A viewer swaps one for one, and only for pieces that it lacks, so it supplies under one stream in all. The members that lost their ledgers
  cannot trade with each other, and outnumber the rest. These are the pieces in 100 s of two failed runs, in which each viewer needed 696 and was seeded 102:

  | Viewers that cannot trade with each other | Need beyond seeds | Their partners | Most that those can swap | Deficit |
  |---|---|---|---|---|
  | 8 | 4,752 | 6 | 3,564 | 1,188 |
  | 9 | 5,346 | 5 | 2,970 | 2,376 |

  Each partner made all of its 594 swaps, about 95% or more of them with those viewers, and divided them about evenly. A viewer with two pairs got 160 to 225.
  The origin grants none of the rest of a chunk of which a viewer lacks over half, because a free rider would ask for the same.
- **Why it varies.** The interleaving decides which pairs end. The history excuses only a viewer with under two pairs, or whose partners are the only ones of too many.
  Of five runs on two threads, three failed and two ended with that excuse.
- **A wider excuse** for every minimal set of viewers that outnumbers its partners (Hall's condition, in 91223f33) left 1 failure in 24 runs. In that one a division of the partners existed, but the two of one viewer had 11 and 13 partners,
  and its [priority as a lagging partner](../live-churn.md) did not get it half of their swaps. The excuse was removed after a review: it is exact for swaps, but these origins have budget to spare, so it hid this bug.
- **Why it stays.** It is a limit only where the budget cannot supply the deficit. No choice of partners closes the deficit. That takes pieces given without a return, which the pair bound forbids, or a stream from the origin for anybody who claims to have no partners.
- **Attempts,** on ten viewers of which eight have lost their ledgers. Granting the rest of any chunk in audiences of up to 16, instead of 4, changed nothing in three runs: all viewers beyond their allowance
  share two copies of a chunk. Without that limit too, all played after 26 s and missed nothing. But the origin then sends the whole stream to whoever asks, so neither change was kept.
  What could work is a grant for an equal upload, as in [matched rescue](../matched-rescue.md). It was not built.
- **Test.** `TestKnownIssueViewersThatShareTwoPartnersCannotAllPlay` passes only while they cannot.
