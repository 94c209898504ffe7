# Few online members of a large roster waited 20 minutes for a correction

- **Found by** `TestCatalogHistories/109` in CI.
- **Symptom.** Ten members of 24,000 invited, at 100 kB/s, stayed in the state `starting` for over 10 minutes after a correction whose patch had 201 bytes.
- **Cause.** The [spread of the first requests](patch-requests-end-registrations.md) counts the invited members and was bounded only by a day. Here it was up to 20 minutes, with an idle origin.
  An older fault added to it: the pause of up to 250 s between two rounds of requests outlasted the next correction.
- **Fix.** The spread is at most 5 minutes, which is its length at 17 B/s for each member, the smallest budget at which it was measured. The next correction ends the pause between two rounds, as it ends the other waits for a turn.
- **Result** (simulated, seed 109 without the seeded runtime). Before, 18 of 22 runs failed. With the bound alone none of 48 failed, but one needed about 510 s of the allowed 600 s. With both changes none of 120 failed, and the longest needed about 300 s.
- **Cost.** If all invited members are online at under 17 B/s each, their handshakes take more than 80% of the budget, and some may lose their registration. That was not measured.
- **What remains.** Few online members of a large roster at a small budget still wait up to 5 minutes needlessly. Avoiding that needs the number of online members, which no message to a member has.
- **Tests.** `TestPatchRequestDelayIsBoundedForAnyMemberCount`, `TestNextCorrectionEndsThePauseBetweenPatchRequests`
