# A download with new timestamps outlasts its takedown

A model that tested the last fixes and wrote none of the code found it on the real programs. A downloaded film is withdrawn and then taken down. It stays at its path, and the member confirms nothing, after any of these steps:

- The member moves its films with `cp -r`, without `.pollen`, and keeps a separate state.
- It moves the whole output directory of 9608cf5 with `cp -r` before the upgrade.
- It runs `chmod -R` on that directory, and the upgrade loses the state.

9608cf5 deletes the film and confirms in each case.

**Cause.** Without a list, only timestamps tell a download from the member's own copy. This is the cost of keeping [copies that replace a drive](own-copy-after-lost-drive-is-withdrawn.md) and [a friend's directory](copied-earlier-marker-makes-import-downloaded.md), whose deletion was worse.

**Fix.** No finer test of timestamps can help, because both histories leave the same disk. Such a file is now an *uncertain* import. A withdrawal keeps it, so neither the retention nor an unrelated takedown deletes it. A takedown that lists its contents deletes it, as it does any file that is still in the pack. Letting takedowns delete every kept file was simpler, but was rejected: it deletes files that are known to be the member's.

Reading the code showed two more cases, which the same rule covers:

- A copy of an earlier release's directory counted as downloaded if its attributes had changed. After the loss of that release's state, no file counts as downloaded any more.
- A member that lost its state and got a replacement invitation took its own list for another member's. The files in a revoked member's list are now uncertain.

**Partly undone.** The takedown also deleted members' own copies, so it [now only names an uncertain file](takedown-deletes-uncertain-own-copy.md).
