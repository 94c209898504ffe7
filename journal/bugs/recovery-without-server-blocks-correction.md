# A recovery under a fast clock without a server blocked corrections

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** `recover` ran a day ahead before the server started. With the clock corrected, a new subtitle of the embargoed film was still refused.
- **Cause.** Without an answer, the operator's clock stood in for the servers', so the release counted as overdue by both, and [the mark could not be cleared](recovery-under-fast-clock-blocks-correction.md).
- **Fix.** Without an answer, only the operator's clock has found the release overdue, so the catalog keeps its former time. Clearing the mark still needs the operator and every answering server to be before that time.
- **Test.** `TestCorrectedClockClearsAReleaseThatWasRecoveredWithoutAServer`
