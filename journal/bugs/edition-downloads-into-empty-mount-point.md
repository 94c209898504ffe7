# An edition was downloaded into an empty mount point

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With the drive absent, a late member began the smaller edition below the mount point, and later confirmed its takedown while the small film was still there.
- **Cause.** `AddEdition` created the state directory with its parents, after which the output counted as present.
- **Fix.** `disk.MakeDirectoriesExcept` creates neither the state directory nor an ancestor of it. Versions, editions, lost packs, the marker and builds use it.
- **Test.** `TestAbsentStateDirectoryIsNeverCreatedAgain`
- **Cost.** None.
