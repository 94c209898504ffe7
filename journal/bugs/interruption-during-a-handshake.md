# An interruption during a handshake switches off the ledger's confirmation

- **Found by** a model that tested the [fix for two devices](../two-devices.md) and wrote none of it.
- **Symptom.** A laptop sends its `Handshake` to a partner that has lost its ledger, and does not run for 3.3 s. The session then opens without a query or a refusal, and the balance reaches 4.
- **Cause.** The laptop was unverified when the answer arrived, so it asked no coordinator, on the assumption that its statement said so. But it refreshed the statement only after asking.
- **Fix.** The statement is always refreshed, under the lock that opens the session. That also covers two concurrent dials, of which the first records the interruption.
- **Test.** `TestInterruptionDuringAHandshakeRefusesAStalePartner`
