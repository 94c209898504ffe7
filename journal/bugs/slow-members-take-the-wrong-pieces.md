# Slow members spent the last swaps of fast ones on the wrong pieces

- **Found by** the simulated swarms of [a lost origin](../lost-origin.md#two-hops-of-knowledge).
- **Symptom.** If the only origin was lost straight after the first copy, all 15 slow members of 18 lacked 1 to 13 pieces in a quarter of the runs.
- **Cause.** A fast member keeps two swaps for each piece that it knows to be endangered, but its slow partner, which knows less, chose the piece.
- **Fix.** The fast member [announces what it knows](../lost-origin.md#whose-knowledge-counts), and the slow one takes those pieces first.
- **Test.** `TestSlowMemberFirstTakesWhatItsLeavingPartnerKnowsToBeEndangered`. A piece still left in 1 of 64 runs.
- **Cost.** One more union of bitmaps for each announcement, and only without an origin.
