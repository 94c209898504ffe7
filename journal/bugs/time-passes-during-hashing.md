# A deadline or release time that passed during hashing was signed

- **Found by** a model that read the code of `publish`.
- **Symptom.** A new pack was published with a deadline that had passed, or with an embargo that was already due.
- **Cause.** The times were checked only when the flags were parsed.
- **Fix.** `checkNewTimes` checks them again after hashing and confirmation. A time that the pack already has is exempt, so a correction may still span it.
- **Cost.** The repeated command hashes again.
- **Test.** `TestPublishRefusesATimeThatPassesDuringTheBuild`
