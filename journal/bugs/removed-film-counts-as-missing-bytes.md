# A member that lacked only a removed and a taken-down file was late

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** It had removed a watched film, and quit while it fetched an added file that was then taken down.
- **Cause.** Progress omits removed files, and the required bytes include them.
- **Fix.** The rule about bytes does not apply to a member that skips files.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** Such a member is unknown until it returns.
