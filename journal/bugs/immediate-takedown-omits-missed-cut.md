# An immediate takedown was confirmed without a missed cut

A model that tested recovery and wrote none of the code found it. A recovery missed a new cut, and the operator took the film down at once. After the merge, members kept the cut and counted as confirmed.

**Cause.** The merge marked only scheduled takedowns as incomplete.

**Fix.** It also marks an immediate one that follows a recovery which the other catalog lacks. Once every lost version is published, the mark ends unless the paths have other contents that may be older than the takedown. Those are not added: an immediate takedown has no time, so they may be a newly licensed cut.

**Cost.** The operator must repeat the takedown to delete the cut. If the cut is meant to stay, the takedown stays unconfirmed.

**Test.** `TestImmediateTakedownIsUnconfirmedIfAMissedVersionHasAnotherCut`.
