# An import stays paused for the space of its own copies

A model that tested the clients and wrote none of the code found it. With room for three of 30 films, an import stayed paused while `.pollen` had whole duplicates.

Only a commit deletes a duplicate, and the import filled the disk again before each one. With less than 1 GiB free, it now commits and deletes its copies before the next batch. That costs a commit for each 4 MiB on such a disk.

Test: `TestImportOnASmallDiskDeletesEachCopyBeforeItMakesTheNext`.
