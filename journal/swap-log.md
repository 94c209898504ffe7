# One ordered swap log per pair

## Problem

A swap that dies partway leaves each side having started a piece and received none. Two such swaps put both at the bound
of 2, and neither may send again. A two-member swarm has one pair, so the ledger has to settle exactly, after any crash,
without believing the partner.

## Options

These were compared by working through crash points, not by measurement; only the last was built.

| Option | Why not |
|---|---|
| Two counters, given and received | Cannot tell a resend from a new gift. Two dead swaps end the pair. |
| A set of open swaps, each with its own state | Needs a durable state change per piece on both sides, an acknowledgement of each, and a case for every pair of states on reconnection. |
| One side proposes both pieces | The giver does not know what the taker has in flight elsewhere, so it causes duplicates. Concurrent proposals need a leader. |
| Repay a dead swap with a substitute piece | Both sides are at +2, so a substitute would be a third piece. |
| **An ordered log in which each side requests its own piece** | Chosen. |

With an ordered log the balance is `n - received`. A resend has the same `n`. A receipt that was not synced only lowers
`received`, so receipts need no sync of their own: they are written with the next request. The pair cannot deadlock: the
side that has received more is always allowed to send what the other awaits.

## Wrong guesses

- **Syncing only once a swap is agreed.** The answering side then starts sending while the proposer has no record. If the
  proposer crashes, it must either believe the partner's claim or let the partner lose a piece. A request is now durable
  before it is sent, so a claimed agreement only ever answers a request that is in the peer's own ledger.
- **Never syncing a receipt by itself.** After a crash the resumed swaps can exceed the request depth, so no request
  follows and the receipts are never written. In pair-crash one member received the same two pieces in one 1.5 s run
  after another. The receipt of a resumed swap is now synced in the next round. Over three seeds, that took the runs in
  which both members finish from 0 to 3. Syncing every receipt gave 2, and adds syncs to runs without a crash.
- **Keeping a fixed number of old swaps for resends.** It works, but with 64 requests ahead every record is over 1 kB.
  `Request` now carries the durable receipt counter, and a settled record has no log entries.
- **A message to void a half that cannot be read.** It costs the partner a piece of balance for good. Ending the session
  is better: the piece is fetched again, and the swap settles later.
- **Giving a partner with a wiped ledger a fresh start.** That makes wiping worth two pieces from every partner. The
  honest side writes off what it started instead; a pair that closed cleanly loses nothing.

## A case that the audit found

In a run with every fault at once, the audit reported a balance of 3. A peer had answered a request and written a block,
a partition lost both, and then its disk was rolled back. On reconnection the request was withdrawn and its number reused.
From the two ledgers this looks exactly like a crash before answering. Counting every unanswered request as possibly
given would close it, but then plain crashes would use up pairs. No byte of the piece reached the partner, so the audit
now exempts a half only if its giver was rolled back and the taker's own trace shows that it never learned of the swap.

A second case was a bug. The six-member run in `cmd/pollen-lab/testdata/small.toml` reached a balance of 3 in 6 of 160
runs, with the partner's ledger intact. The restored ledger ended in an unanswered request, so it listed as many swaps as
the partner's, and the peer did not see that it was behind and wrote off nothing. The test for "behind" was a shorter
copy of the test for "cannot resume". Both now use one function.

## Owed pieces that no longer exist

A loss of power destroys unsynced live pieces, and a correction destroyed the old version's. The swap could then never
settle, and its pair was blocked. Every half that is started and never finished adds 1 to the sum of the two balances
permanently, and a pair needs that sum to stay below 4. So no write-off rule survives repeated losses: the pieces have to
be kept.

| Option | Verdict |
|---|---|
| Write off at once | A crashed side must assume that it started every agreed half, and the survivor has sent up to its limit. With two open swaps that is 2 and 2 |
| Sync live pieces in every round | Complete, but it puts a sync of each active chunk file before every agreement of every viewer, for a rare event |
| Receive the partner's halves, then write off, and trade on while one side is below 2 | Built. Alone, it left the pair in `TestPairStillTradesAfterRepeatedPowerLossInMidSwap` exhausted after the third loss, instead of the first |
| Also sync in every round, but only while a pair with a write-off is connected | Built. The pair survives all five losses of that test |
| Keep a superseded version until its swaps settle | A partner that never returns would delay the correction or double the disk use |
| Archive only the owed pieces of that version | Built. They settle with no write-off, unless the partner's answers were lost in transit |
| With unanswered requests, archive every held piece if all fit | Built. The test of such a pair went from 15 failures in 120 loaded runs to 0 in 240. It covers small packs and early corrections only |
| Cancel the swaps whose answers were lost | A restored ledger looks the same and may have sent their halves |
| Allow only two unanswered requests | Not built. One side would then lose nothing, but a pair could agree only two swaps per round trip |

Refusing a pair when *either* side had written off 2 was needless: the other side can send first. So was charging the
whole exposure for one lost piece, which stalled any pair that had lost one on each side. An abandonment ignores the
`started` counter, because a restored ledger can match the partner's log and still understate it.

`check-disks`, seed 8201, 24 real processes, one concurrent run of each build: stretch p90 went from 2.20 to 1.78 and
origin copies from 3.76 to 3.02. That includes pausing instead of exiting on a full disk; the two were not measured apart.
Both runs exceeded the pair bound ([ledger-loss.md](ledger-loss.md)), with 4 and 3.

## Cost

A swap takes three ledger syncs in the worst case. The engine batches all sessions into rounds with one sync each, and
requests run ahead of transfers, so the syncs add latency only to a pair's first swap.

## Encoding

Protocol buffers were the first plan. The four frequent messages have at most four fields, and a block must be decoded
without a copy, so they are varints written by hand (no allocation per block, checked by a test). The other messages are
CBOR structs, which evolve in the same way and need no code generator.
