# A leftover on a remounted drive escaped a takedown

A model that tested the fixes of a member's files and wrote none of them found it. A read-only drive had returned under another mount point before the move, and the takedown was confirmed while it had the film.

Its marker could not be rewritten, so the directory passed for a copy and its leftovers were forgotten. Each leftover now stores the path that the marker had at the move. Test: `TestLeftoverIsDeletedIfItsMarkerNamesAnEarlierMountPoint`.
