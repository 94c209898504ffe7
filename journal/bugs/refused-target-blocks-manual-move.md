# Files that were moved by hand after a refused move were not recognized

A model that tested the fixes of a member's files and wrote none of them found it. The member stayed paused, and was asked for the location that it had given.

A prepared target never counted as a move by hand. It now does if it has a file of the pack, and every file that is finished or has a held piece. Test: `TestFilesAreMovedByHandToAPreparedTarget`.
