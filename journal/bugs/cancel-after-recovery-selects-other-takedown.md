# A recovery gave the number of a takedown to another

A model that tested recovery and wrote none of the code found it. `--cancel 1` then restored the wrong film.

The cause, the fix and the test are in [embargo-renumbered-by-recovery.md](embargo-renumbered-by-recovery.md).
