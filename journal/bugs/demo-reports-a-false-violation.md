# The demo reported a violation on a busy machine

- **Found by** running the README's first command as a new user, on four cores of an overloaded machine.
- **Symptom.** All 30 members were complete, but the demo exited with "matched rescue sent 180224 bytes in 35.2s, over its limit of 5032 bytes per second".
- **Cause.** The demo's server runs with `--budget` of 6 MB/s. The audit took its limit from the signed default, 1.5 copies an hour or 10 kB/s. The origin was within its real limit, 600 times higher.
  On a quiet machine no member of the demo needs matched rescue, so it had passed.
- **Fix.** `localswarm` records each server's `--budget`, and the audit uses the budget that was in force. That also makes it stricter for the tests that lower the budget by that flag.

`TestAuditLimitsMatchedRescueByTheBudgetThatTheServerHad` covers both directions.
