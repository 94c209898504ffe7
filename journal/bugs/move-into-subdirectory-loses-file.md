# A move into a directory of the pack deleted a file

A model that tested a member's files and wrote none of the code found it. With identical files `Credits.mkv` and `Harbour/Credits.mkv`, a move to `Harbour` deleted one: a file that had yet to move passed for a duplicate in the target.

A move is now refused if either directory is a directory of the pack in the other. Ordering the renames would not have sufficed, because after a crash a path could be either file's. Cost: that one choice of location. Test: `TestMoveBetweenNestedDirectoriesOfThePackIsRefused`.
