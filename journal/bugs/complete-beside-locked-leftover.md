# A member exited before its move had deleted a locked file

- **Found by** the simulated histories Embargo 8100252 and 8101226.
- **Symptom.** A player had a film open during a move. With `--exit-on-complete` the member exited and left the film in the former directory.
- **Cause.** Only a leftover inside the output directory delayed the exit.
- **Fix.** The status is `verifying` and names the file, so the exit waits, while a lock or a permission prevents the deletion. A read-only, failing or absent former drive delays nothing, since that may never end.
- **Failed attempt.** Withholding `complete` from the reports too. A model that tested it found that a punctual member counted as late if the lock spanned the deadline.
- **Cost.** That wait.
- **Tests.** `TestOnlyALockedLeftoverIsAwaited`, and the two seeds in `TestEmbargoHistories`.
