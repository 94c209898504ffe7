# Leftovers of a move deleted another download's files

A model that tested the fixes of a member's files and wrote none of them found it. A second download had imported the files that a move left on a read-only drive, and the first deleted them at its next start.

The deletion never asked whose directory it now was. A leftover stays while the marker names another state directory, and still withholds the confirmation of its takedown. Test: `TestLeftoversThatAnotherDownloadHasImportedAreNotDeleted`.
