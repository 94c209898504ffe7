# A revocation turned a missed target into met

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Cause and fix.** The stored count included the revoked member, and the audience did not. See [the account](correction-after-outage-freezes-missed.md).
- **Test.** `TestVerdictAfterACorrectionFollowsLateRowsAndRevocations`
