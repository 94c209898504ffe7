# A move to an earlier copy of the directory discarded a finished film

A model that tested a member's files and wrote none of the code found it. The copy's outdated partial file took over, its holes counted as held, and the verified film was renamed as an edit.

Nothing compared the partial files of a new directory with the record. Before such a directory is used, each partial file that a finished or newer one outdates is now deleted, and the held pieces of the others are hashed. Cost: that hashing. Test: `TestEarlierCopyOfTheOutputNeitherLosesNorAddsPieces`.
