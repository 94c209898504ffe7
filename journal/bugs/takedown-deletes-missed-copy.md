# A takedown deletes a copy that a missed version added

A model that tested the last fixes and wrote none of the code found it on the real programs. A recovery misses a correction that copies a film out of a directory. The operator schedules that directory's takedown, merges the missed catalog, and publishes the source with any other change. `publish` gives no warning, and members delete both the film and its copy. They keep both with 9608cf5, or if the backup has the correction.

**Cause.** After a lost version, `fileSelector.selects` took a new file with a signed digest for the renamed film, even if the film is still at its path. [An earlier fix](takedown-deletes-copy-in-missed-pack.md) spares a copy in another named pack, but not one in the same pack or in the default pack.

**Fix.** A file is a copy if a file with its contents keeps its recorded path, in any pack (`hasUnmovedOriginal`). The takedown then spares both, as it does without a recovery.

**Cost.** Reading a version that follows a lost one takes one more pass over the files of all packs.

**Test.** `TestPendingTakedownSparesACopyThatAMissedVersionAdded`.
