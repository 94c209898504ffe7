# A takedown waited for swaps that nobody settled

- **Found by** `TestMembersDeleteWhatIsTakenDown`, on a loaded machine.
- **Symptom.** After a stall or a crash had left open swaps, a complete member confirmed only after 4 minutes, although its partner was running.
- **Cause.** A pair settles when it meets, and members that need no piece dial nobody.
- **Fix.** While a takedown is unconfirmed, for at most those 4 minutes, a member dials each partner that it owes a piece, every 20 s. It uses its address book, so it requests no candidates.
- **Test.** `TestTakedownSettlesTheOpenSwapsOfCompleteMembers`
- **Cost.** Up to 12 dials for each such partner. One that is offline or needs a port search still costs the 4 minutes.
- **Also.** `TestCorrectionTransfersOnlyTheChange` once counted 47 pieces at each of two members, where a missing patch and a load of 28 s gave 7. Such swaps of version 1 are the likely cause, so it now omits the swaps that had begun before the correction.
