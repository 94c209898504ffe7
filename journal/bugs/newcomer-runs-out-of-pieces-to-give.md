# Without an origin, a member with few pieces ran out of pieces to give

- **Found by** restoring an assertion that had been dropped as a matter of chance: a member with a few pieces goes on trading during an outage of every origin.
- **Symptom.** In 15 of 144 simulated runs the member stopped after 3 to 13 swaps, until the origin returned. In the others it went on for hundreds.
- **Cause.** It spent its swaps on the next file of its order, whose pieces its partners had. They meanwhile got its own pieces from each other, and it had nothing left that they lacked. With an origin, rescue repairs that.
- **Fix.** Without an origin, a member that has under 16 pieces left for a partner takes the rarest pieces from it.
- **Test.** `TestWithoutAnOriginAMemberWithLittleToGiveTakesTheRarestPiece`, and `TestMemberWithoutTheFormerTableTradesDuringAnOutage`, whose plan then showed it in none of 144 runs. That test excuses only a run in which every
  other member had all of this one's pieces within 10 s, as when the origin has sent them again. No program can swap then.
- **Cost.** During an outage such a member's first files are whole later. Nothing changes while an origin answers.
