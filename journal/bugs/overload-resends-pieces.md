# An overloaded swarm made its origin resend most pieces as lost

- **Symptom.** Once, under extreme load, an origin assigned 6,009 of 7,916 pieces again although no member had left.
- **Reproduced** with 12 real members, 1,478 pieces and `disk.flush_delay = "700ms"` on saturated cores: 90 pieces, then 571, then 1,146.
- **Wrong guess.** That late replies to a sample looked like absent holders. A piece is rare only against the median, which cannot make most pieces rare.
  Only a *full* sample can: one that every active member has answered.
- **Cause of the 571 and 1,146.** The origin ends a session whose receipt is 5 s late. Such a member was blocked in a write, did not notice, and no longer counted as active.
  The few that remained made a full sample, and every piece that only the others held was lost by definition. In the log each loss follows those closes.
- **Probable cause of the 90.** A member sends its receipt after the write, but answered a sample only with synced pieces. A slow sync thus denied the last second's grants.
- **Fix.** A member whose session is ended that way counts as active for 30 s, like a released one. An answer includes granted pieces that await their sync.
- **Tests.** `TestPiecesWithoutAReceiptGoToAnotherMember` and `TestGrantedPieceIsReportedToTheOriginBeforeItsSync`.
- **Result.** The same load, both builds at once, one real run each: 2,682 pieces assigned again and 2.42 origin copies before, none and 1.54 after. Eleven sessions were still ended.
