# A revoked member's player stalls instead of answering

- **Found by** a model that tested the playback of finished films from a closed store, and wrote none of it.
- **Symptom.** After a revocation, a taken-down film answers 503 after 30 s, and a film that the member has deleted never answers.
- **Cause.** Such a stand-in knew only whole files, so a deleted one counted as unknown before the takedown was checked. A reader waited for an unreadable piece, which only a running store fetches.
- **Fix.** A stand-in also finds taken-down contents, and a read from one fails after 30 s. The deleted film stays listed.
- **Test.** `TestStandInAnswersForATakenDownOrDeletedFile`
