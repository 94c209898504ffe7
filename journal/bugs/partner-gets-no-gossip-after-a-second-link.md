# A partner gets no gossip after a second link has closed

- **Found by** `TestRevocationSpreadsBetweenPartners`, once under load. 30 reruns passed.
- **Wrong guess.** The relay is the revoked member, so its link might close early. Nothing in that test closes a link for a revocation.
- **Cause.** The service kept one link for each partner. A second one replaced the first, and its end removed the entry although the first was open. The test attaches every connection, also that of the search for a stand-in, which begins about a second after the coordinator's stop. With a delay of 4 s before the revocation, 10 of 10 runs failed.
- **In the program** it needs a superseded session that attaches after its successor. Nothing orders the two calls, but that was not observed.
- **Fixed.** The older link resumes. With the same delay, 10 of 10 runs pass. Test: `TestOpenLinkGossipsAfterALaterOneCloses`
