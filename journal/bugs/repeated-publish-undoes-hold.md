# A repeated `publish` line undid a hold

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** After `release --hold`, a correction repeated the first command line with its `--release-at`. The film opened at the cancelled time.
- **Cause.** `publish` set the time of every embargo whose pattern it was given.
- **Fix.** `publish` sets a time only on an embargo that no server can have yet. It accepts the time that is in force, and refuses any other. Ignoring the flag was the alternative, but an operator who means to postpone would then see the film open at the former time.
- **Cost.** A script that repeats a relative `--release-at` must omit it in corrections.
- **Test.** `TestPublishNeverChangesASignedReleaseTime`
