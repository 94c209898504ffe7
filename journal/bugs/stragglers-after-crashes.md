# Members that crash often finished late

- **Found by** CI's `check-crashes`, which needs 27 of 30 members within 100 s and got 27 to 30.
- **Causes.**
  1. A member requested the pieces of an interrupted swap elsewhere at once, and paid for them again when the pair settled: a mean of 61 duplicates for 246 pieces.
  2. Cheaters count as active, so the origin grants the last pieces one for each demand. They also count as partners, so the wait between demands doubled each time.
- **Fix.** For a minute, a piece that an absent partner owes is picked only if a partner offers no other. The wait does not double for the last 16 pieces, or the last sixteenth of a smaller pack.

| Real runs of seed 1, on a shared machine | Runs | Complete | Last member, s | Packs from peers | Origin copies | Free rider's share from the origin |
|---|---|---|---|---|---|---|
| Before | 4 | 29, 29, 29, 30 | 99 or later | 1.28-1.35 | 3.51-3.84 | 0.24-0.32 |
| First fix | 2 | 30 | 91 | 1.21-1.22 | 3.52-3.57 | 0.27-0.29 |
| Both | 4 | 30 | 81-89 | 1.20-1.22 | 3.33-3.72 | 0.24-0.27 |

Two later runs also completed 30, the last member at 92 s, and at 98 s with seed 9301. The 27th had finished by 80 s in all six with both fixes, and at 79-92 s before.

- **Cost.** A file can wait a minute longer for one piece, unless the member has moved it to the front. The simulator models only the second fix and
  [that of stall detection](reconnecting-partner-prevents-rescue.md). Over 12 seeds with 200 members, origin copies went from 2.93 to 3.00 in `misbehaving-200`,
  and from 5.72 to 5.81 in `rehearsal-pack`. A free rider's share went from 0.058 to 0.059.
- **Unchanged.** Restarted members refuse each other for a while when a coordinator is down, which protects the pair bound.
- **Tests.** `TestOwedPiecesAreDeferredAfterASessionAndARestart`, `TestDeferredPieceIsPickedLastUntilItsDeferralEnds`, `TestTradeDelayDoesNotDoubleForTheLastPieces`
