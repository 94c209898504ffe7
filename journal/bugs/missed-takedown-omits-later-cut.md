# An adopted takedown missed a later cut without a word

A model that tested the operator's tools and wrote none of the code found it. The second recovery adopted a scheduled takedown, whose paths were lost, and a cut that was published in between stayed.

`recover` now names such a takedown and asks for its repetition; `publish` already refuses a new version until then. Deriving the paths from the digests was rejected: they also match former names, so another file could be deleted. Test: `TestRecoveryNamesAScheduledTakedownWithoutPaths`.

That left the dashboard confirming a takedown whose film was still there. The merge now marks a scheduled takedown that a catalog with a later pack version lacks, and the dashboard counts no confirmation of it and says why. Servers compute the same merge before the second recovery. The mark ends if the takedown is planned again with its paths and every record. Tests: `TestMergedTakedownMayLackFilesOfAVersionThatMissedIt`, `TestNobodyConfirmsATakedownThatLacksFiles`.

**Fix.** The cause is that only a private file had the paths. The catalog now has those of a scheduled takedown, encrypted under a key that derives from the operator's, so `recover` plans it again. If it has already applied, it gets a new ID, because members have confirmed the old one without the cut. The measures above remain for a takedown without them.

A first version deleted a film that a lost correction had moved out of the path before the takedown: the backup still showed it there. Across a lost version, the signed digests now say whether a file was at the path. It also deleted a cut from after the takedown's time, because the plan took every revision of a selected file.

**Cost.** At least 95 bytes of catalog for each scheduled takedown, and 8 KiB in all. Longer lists of paths are left out, and all are dropped before they would make a catalog too large.

**Tests.** `TestMissedTakedownCoversACutThatWasPublishedBeforeItsTime`, `TestRecoveredTakedownSparesAFileThatALostVersionMovedAway`, `TestMissedTakedownSparesACutThatWasPublishedAfterItsTime`, `TestSealedTargetsNeverFillTheCatalog`.
