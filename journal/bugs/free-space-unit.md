# Free space had the wrong unit on Linux

A model that read the code and wrote none of it found it. `statfs` counts blocks of `f_frsize`, and Pollen multiplied by `f_bsize`, which is larger on virtiofs. No such volume was run. Test: `TestFreeSpaceCountsFragments`.
