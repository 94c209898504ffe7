# A publish opens a held film before its missed embargo arrives (open)

- **Found by** a model that tested recovery and wrote none of the code, as part of a bug whose other causes are fixed.
- **Symptom.** The operator restores a backup from before an embargo, and runs `recover` and `publish` without `--embargo` before any server or member has brought the newer catalog. The film is published in the clear.
- **Cause.** Nothing that the directory can reach has a record of the embargo.
- **Why it is open.** The commands and files equal those of a festival that never had one. A wait would not help if every member stays offline. No fix was built.
- **Expected failure.** `TestKnownIssuePublishBeforeAMissedEmbargoArrivesIsClear`
