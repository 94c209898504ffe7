# A corrected deadline kept a publication time in the future

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** A pack was published under a clock that was two days ahead, and got its deadline under the right one. Its only member joined late, and the verdict was "target met".
- **Cause and fix.** See [the account](prepared-release-starts-at-preparation.md). The dashboard took the pack for a correction after its deadline.
- **Test.** `TestNewDeadlineRestartsTheReleaseButNotTheHistoryOfItsFiles`
