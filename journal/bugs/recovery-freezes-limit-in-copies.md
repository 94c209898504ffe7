# The settings that `recover` printed froze a limit in copies

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** `recover` printed `assist_limit` and `budget` in bytes. Once pasted, they no longer followed the packs' size.
- **Cause.** The catalog has only bytes.
- **Fix.** If the restored `pollen.toml` gives the signed value, its copies are printed. Otherwise nothing shows which form the operator used, so a comment has the same value in copies.
- **Test.** `TestRecoveryPrintsLostExclusionsAndKeepsLimitsInCopies`
