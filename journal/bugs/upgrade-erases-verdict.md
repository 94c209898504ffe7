# An upgrade after a late correction leaves no verdict (open)

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** A correction followed the deadline under 9608cf5. The upgrade turned "target met" into "not recorded".
- **Cause.** 9608cf5 keeps one completion for each member and pack, which that of the correction replaces. Its verdict then counted the members that had the correction at any time.
- **No fix is possible.** A punctual and a late member leave the same state, so keeping that verdict would report a missed target as met.
  Both histories were run on 9608cf5, with a correction that replaced every file. The verdicts were "target met" and "target missed" before it. Afterwards both were "target met", with the finish time of the correction.
- **Test.** `TestKnownIssueUpgradeAfterALateCorrectionHasNoVerdict`

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).
