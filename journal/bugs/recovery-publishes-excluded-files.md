# A recovery published excluded files

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** `exclude = ["/Drafts"]` was added after the backup. After the restore, `recover` succeeded, and `publish --yes` gave the drafts to every member.
- **Cause.** Only `pollen.toml` had the patterns, so `recover` could not miss them.
- **Fix.** `publish` seals them into the catalog. `recover` prints those of each missed catalog and stops until `pollen.toml` has them, as for any setting.
- **Cost.** A catalog with patterns grows by their length and about 100 bytes. Patterns that an earlier release used, or that a full catalog had no room for, cannot be restored. A full catalog records the omission, and `recover` reports it.
- **Test.** `TestRecoveryPrintsLostExclusionsAndKeepsLimitsInCopies`, `TestFullCatalogRecordsThatItOmitsExclusions`
