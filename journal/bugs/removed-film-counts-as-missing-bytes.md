# A member that lacked only a removed and a taken-down file was late

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** It had removed a watched film, and quit while it fetched an added file that was then taken down.
- **Cause.** Progress omits removed files, and the required bytes include them. After its return the removal also counted as a skip, because the store said only whether every lacked file had been complete, and the added one had not.
- **Fix.** The rule about bytes does not apply to a member that skips files. The store states that for each file.
- **Tests.** `TestOutcomeNeedsEvidence`, `TestTakedownOfAnAddedFileKeepsAnEarlierRemoval`
- **Cost.** Such a member is unknown until it returns.
