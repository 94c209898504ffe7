# A lone server withheld the verdict without a warning

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** After a loss of power, a server with only its keys left every outcome unknown, and blamed another server that did not exist.
- **Cause.** It waits for a command, since its disk may be an old one, but said so nowhere.
- **Fix.** It raises an alert from its start, and the page names that cause.
- **Tests.** `TestLimitSilentServerWithholdsTheVerdict`
- **Cost.** None.
