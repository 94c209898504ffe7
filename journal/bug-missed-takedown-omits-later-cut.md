# An adopted takedown missed a later cut without a word

A model that tested the operator's tools and wrote none of the code found it. The second recovery adopted a scheduled takedown, whose paths were lost, and a cut that was published in between stayed.

`recover` now names such a takedown and asks for its repetition; `publish` already refuses a new version until then. Deriving the paths from the digests was rejected: they also match former names, so another file could be deleted. Test: `TestRecoveryNamesAScheduledTakedownWithoutPaths`.

That left the dashboard confirming a takedown whose film was still there. The merge now marks a scheduled takedown that a catalog with a later pack version lacks, and the dashboard counts no confirmation of it and says why. Servers compute the same merge before the second recovery. The mark ends if the takedown is planned again with its paths and every record. The cut stays until the operator repeats the takedown. Tests: `TestMergedTakedownMayLackFilesOfAVersionThatMissedIt`, `TestNobodyConfirmsATakedownThatLacksFiles`.

**Still open** in that respect. `scripts/known_issues/missed_takedown_omits_later_cut.py` shows it.
