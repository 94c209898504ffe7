# A half-open session's report replaced a newer one

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A complete, online member was "offline, on an old version" for 229 s.
- **Cause and fix.** See [the account](old-report-restores-completion.md).
- **Test.** `TestOldRowNeverReplacesANewerReport`
