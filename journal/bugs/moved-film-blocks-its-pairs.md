# Moving a finished film away stopped all trade with the partners that had requested it

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** At most 3 swaps in 80 s, although the member's other film was worth 300 with each partner.
- **Cause.** Every session ended at the first owed piece, which nothing requested first. After three such sessions the partner refused the member for 16 stall timeouts.
- **Fix.** The member lists the owed pieces at the first failed read and refuses those pairs, which costs it no penalty. It takes the pieces first from any partner, or else claims them from the origin.
- **What failed.** A claim of starvation alone did nothing, because an origin ignores it during the first copy: one of two pairs stayed blocked. Stating the piece as the member's preferred range failed in 5 of 6 real runs. Other members' parts follow a preference, so the piece mostly went to the partner that was waiting for it. A flag in the demand passed 4 of 4, in 25 to 50 s. A write-off was not tried: it would cost the honest partner two pieces and the pair its pipeline.
- **Cost.** One optional field. Pieces that are sent again share the file table's limit, an eighth of the rest of the first copy.
- **Tests.** `TestOwedPieceThatIsAbsentIsFetchedFirst`, `TestPartnerDoesNotPenalizeAMemberThatFetchesAnOwedPieceAgain`, `TestOwedPiecesAreAMembersNextPiecesOfTheFirstCopy`
