# A replaced origin adopted its replacement's name

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** At `apply`, the new machine's name still led to the old one, which took that entry. Once the new machine had its record and ran, the two sent 196% of the budget.
- **Cause.** The old origin received its own probe, and its rename was final. Its answer at the removed address then counted as a confirmation. A restart of the old machine took the entry too.
- **Fix.** The answer states the entry that the process uses. If that is the asker's own, it confirms nothing, and the asker sends an `AddressClaim`. The old origin then dials the name, and gives up the entry unless it answers there itself. A start does not take a new entry at which another process answers, and a copied state directory confirms no removal.
- **Rejected.** Withholding the confirmation alone leaves the replacement waiting for an origin that no member reaches. A periodic check of its own name would stop an origin that cannot reach its public address.
- **Cost.** The replacement waits while its name leads to the old machine. A removed origin that still runs is asked twice, which can take 2.25 s more.
- **Tests.** `TestReplacedOriginYieldsTheEntryOfItsReplacement`, `TestReplacementWaitsWhileItsNameLeadsToTheReplacedOrigin`
