# Publishing a missed rename emptied a takedown

A model that tested recovery and wrote none of the code found it. A recovery missed a rename. The operator published another pack and took the film down under its former name. Publishing the missed version removed the film from the takedown, and members fetched it again. For an applied takedown, it was a regression of [keeping the paths in the catalog](missed-takedown-omits-later-cut.md).

**Cause.** The plan assumed that the operator knew every version with a lower number, so the renamed file counted as a copy elsewhere.

**Fix.** Planning again removes nothing from an applied takedown. A rebuilt record lists the takedowns that existed without it, and those follow its renames of files whose digests they have.

**Cost.** Up to 5 bytes for each takedown in a rebuilt record.

**Test.** `TestTakedownKeepsAFileThatAMissedVersionRenamed`.
