# Two downloads overwrote each other's partial files

A model that tested a member's files and wrote none of the code found it. A member with 15.6 MB of a film gave the same output directory to another organizer's download, and had 49 kB afterwards. Change invitation on the page did the same.

Partial files are named by version and file index, and only the state directory was locked. The marker in `.pollen` now names the state directory that owns them. Another one is refused while that state exists, still uses the directory, and has partial files or a running peer. The page suggests another location. A lock on the output directory was rejected: it misses two consecutive runs, and keeps a drive from being ejected.

Cost: two unfinished downloads need two directories. A state directory on an unplugged drive looks lost, and its output directory can be taken over. Tests: `TestOutputWithThePartialFilesOfAnotherStateIsRefused`, `TestOutputOfAFinishedDownloadIsRefusedOnlyWhileItsPeerRuns`.
