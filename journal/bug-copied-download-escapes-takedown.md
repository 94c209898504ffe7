# A download with new timestamps outlasts its takedown (open)

A model that tested the last fixes and wrote none of the code found it on the real programs. A downloaded film is withdrawn and then taken down. It stays at its path, and the member confirms nothing, after any of these steps:

- The member moves its films with `cp -r`, without `.pollen`, and keeps a separate state.
- It moves the whole output directory of 9608cf5 with `cp -r` before the upgrade.
- It runs `chmod -R` on that directory, and the upgrade loses the state.

9608cf5 deletes the film and confirms in each case.

**Cause.** Without a list, only timestamps tell a download from the member's own copy. This is the cost of keeping [copies that replace a drive](bug-own-copy-after-lost-drive-is-withdrawn.md) and [a friend's directory](bug-copied-earlier-marker-makes-import-downloaded.md), whose deletion was worse. No fix was tried.

**Expected failure.** `TestKnownIssueDownloadWithNewTimestampsOutlastsItsTakedown`.
