# A dashboard omitted the members of small ranges

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After 70 restarts of the shop, a server that was down during one command exported 64 of 70 buyers, also for a takedown.
- **Cause.** The signed catalog lists 64 ranges. It arrived before the log, and won the tie against the same catalog with all ranges.
- **Fix.** The order of catalogs prefers the smaller `UnlistedCount`.
- **Tests.** `TestHolderPrefersTheCatalogWithItsUnlistedMembers`
- **Cost.** None.
