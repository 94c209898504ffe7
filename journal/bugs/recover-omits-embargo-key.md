# A scheduled release did not happen after a recovery

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** `recover` learned of an embargo that the backup lacked. The server had no key at the release time.
- **Cause.** Only `updateCatalog` and `publish` wrote `embargo.keys`, and `Recover` uses neither.
- **Fix.** `writeCatalog` writes the keys of whatever it signs.
- **Test.** `TestRecoveryWritesTheKeyOfAnUnknownEmbargo`
