# A reconnecting partner kept a member from the origin

- **Found** as a lead from reading the code, and then shown with an unchanged member and server, and a modified partner.
- **Symptom.** The only partner connected once a second, sent the same block and left after about 10 ms. The member was still at 99.5% after 62 s.
- **Cause.** Each session postponed starvation, and its block reset the count of empty sessions. A stall was reported only if a partner was connected at the moment of the check.
  A draining session also reserves pieces without counting as a partner.
- **Fix.** Only a member that is starved and has neither a partner nor an open swap is exempt from stall detection, because it already asks for all that it lacks.
  The same case completes in 5.8 s.
- **Cost.** After a restart without partners, a member asks for its last few pieces sooner.
- **Test.** `TestPiecesReservedByStalledSwapsAreRescued`
