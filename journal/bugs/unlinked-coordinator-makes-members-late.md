# Members of a coordinator that was never linked were late

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Four members finished through a coordinator that a firewall kept from the dashboard. After its removal they were late.
- **Cause.** Only a coordinator that had sent a page had a record, so its removal left no gap. A first page also closed the gap without recording it.
- **Fix.** A coordinator has a record from when the catalog lists it. Its first page closes the gap only if its registrations are whole since its first start.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** None.
