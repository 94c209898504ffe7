# An upgrade during the download of a removed film counts as a loss

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A complete member of 9608cf5 removed a film, asked for it again, and was upgraded. The deadline passed during that download, and the target was missed.
  It is met if only the servers are upgraded, or if the member is not downloading.
- **Cause.** The upgraded member has no `deadlineRecord` of the removal, so its report omits `WasComplete`. The dashboard's `mergePack` restores that only for an earlier release.
- **Fix.** The store of 9608cf5 marks a removed file until it is finished again. If the version has been complete and each pending file has that mark, the member rebuilds the record.
- **Rejected.** Letting the dashboard keep the completion across an upgrade, which would hide a loss.
- **Limit.** A takedown leaves the same mark. If the catalog has a cancelled takedown, the member rebuilds nothing, and counts as incomplete until the download ends:
  `TestKnownIssueUpgradeDuringARefetchAfterACancellationCountsAsALoss`.
- **Tests.** `TestUpgradeDuringARefetchIsNoLoss`, `TestRefetchDiffersFromALossAfterARestart`, `TestUpgradeAfterACancellationRecoversNoCompletion`
