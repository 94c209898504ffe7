# An upgrade during the download of a removed film counts as a loss (open)

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member of 9608cf5 removed a film, asked for it again, and was upgraded. The deadline passed during that download, and the target was missed.
  It is met if only the servers are upgraded, or if the member is not downloading.
- **Cause.** The upgraded member has no `deadlineRecord` of the removal, so its report omits `WasComplete`. The dashboard's `mergePack` restores that only for an earlier release.
- **Fix.** None was tried. The indexes of removed files do not help, because 9608cf5 recorded none.
- **Test.** `TestKnownIssueUpgradeDuringARefetchCountsAsALoss` is an expected failure. It emulates the upgrade with an empty completion log.
