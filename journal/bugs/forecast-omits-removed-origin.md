# The forecast left out bytes that count against the total

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** `exceeds_total` was false for a pack that did not fit, if a removed origin had sent a part of the total, or if the total was in `pollen.toml` but not yet signed.
- **Cause.** The forecast added only the listed servers' own counts, and only under a signed total.
- **Fix.** It deducts from the total in `pollen.toml`, and uses what the servers have recorded of each other. The first origin now states its count of the other servers.
- **Tests.** `TestForecastCountsRemovedServersOnce`, `TestForecastDeductsFromATotalThatIsNotYetSigned`
