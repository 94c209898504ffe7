# A laptop that woke traded before it learned of the desktop's swaps

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The laptop dialled a partner that had lost its ledger, and reached a balance of 4. The coordinator's evidence arrived 2 s later.
- **Cause.** A ledger that had been verified once stayed so for the life of the process.
- **Fix.** A pause of the process makes it unverified again. Before its record alone bounds a pair, a member also asks its coordinator, which covers a device that was cut off while awake.
- **Cost.** One round trip to the coordinator before a session with a stale partner. Without a coordinator that pair waits a minute, or 5 s if the member has no other session.
- **Tests.** `TestStalePartnerGetsNothingBeforeTheCoordinatorAnswers`, `TestEachInterruptionBeginsTheWaitAgain`, `TestLedgerIsUnverifiedFromWakingUntilACoordinatorAnswers`, `TestAlternatingDeviceHistories`. [The design](../two-devices.md) has the options.
