# One owner for the trading state

## Problem

A design review by a model found that the engine exported its mutex to the store, that the pack and the viewer each
locked again in every method, and that the ledger sync ran on the round's goroutine. The pack's backlog was reset by one
policy method, summed by a second and read by a third. Map order decided which partner picked first.

## Options

| Option | Outcome |
|---|---|
| One goroutine owns everything, and each block is a message to it | Not built or measured. It would add four or five handoffs to each block, and wake-ups already dominate a member's CPU ([peer-cost.md](peer-cost.md)) |
| The store queues its changes and does not wait, like the viewer | Rejected by reasoning. The store traces a piece as held before a round learns of it, so that round could request a held piece |
| A private mutex for the engine's own goroutines, and events and snapshots for all others | Chosen. The store waits for its event, which is short because `Run` does no I/O |
| Rounds put records in the ledger, and another goroutine only syncs | Rejected by reasoning. A sync in progress could persist a later round's record before that round's live pieces |
| The committer takes the checkpoints itself | Chosen. At most one commit is in progress, and it covers every round since the previous one |

Stalls are checked at the start of a commit. A check in the round would count this peer's slow sync against its partners,
and skipping that check during a sync would disable it on a disk that is always busy.

The pack's policy now reads the sessions' counters of the current round. Its partner set read those of the previous one.

## Measurements

Real processes on 5 cores of a shared machine, whose busy share was 18% to 74%. The old and the new build ran alternately,
with one seed for each pair. No run had a violation.

lab-200 with 40 members, a 32 MB pack and a deadline of 86 s. Every member completed. Each cell is old / new.

| Seed | CPU s/GB | Stretch p50 | Stretch p90 |
|---|---|---|---|
| 1 | 42.6 / 42.1 | 1.16 / 1.16 | 1.36 / 1.30 |
| 2 | 38.5 / 37.1 | 1.18 / 1.27 | 1.35 / 1.64 |
| 3 | 38.2 / 37.5 | 1.21 / 1.16 | 1.47 / 1.34 |
| 4 | 41.6 / 44.5 | 1.18 / 1.18 | 1.30 / 1.46 |
| 5 | 40.0 / 36.6 | 1.19 / 1.17 | 1.54 / 1.35 |
| 6 | 39.5 / 41.4 | 1.21 / 1.19 | 1.77 / 1.42 |

Seeds 4 to 6 were added because seed 2 was worse. The differences have no consistent sign.

live-200 with 30 viewers and a 60 s stream: 62.7 / 54.1, 63.6 / 60.6 and 59.2 / 59.5 CPU s/GB, with every chunk on time.

## Wrong guesses

- The change was expected to remove 300 to 450 lines. It added about 95: the event queue, the committer and the snapshots
  cost more than the lock calls that they replace.
- The ledger was assumed to list every agreed swap. Once rounds continue during a sync it does not, and the live spool
  could have pruned an agreed piece. `FindOpenSwaps` now reads the sessions too.
