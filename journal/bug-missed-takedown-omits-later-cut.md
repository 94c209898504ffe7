# An adopted takedown missed a later cut without a word

A model that tested the operator's tools and wrote none of the code found it. The second recovery adopted a scheduled takedown, whose paths were lost, and a cut that was published in between stayed.

`recover` now names such a takedown and asks for its repetition; `publish` already refuses a new version until then. Deriving the paths from the digests was rejected: they also match former names, so another file could be deleted. If the operator does not repeat it, the cut stays. Test: `TestRecoveryNamesAScheduledTakedownWithoutPaths`.
