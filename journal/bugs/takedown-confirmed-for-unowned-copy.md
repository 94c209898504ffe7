# A takedown was confirmed with the film at its path

A model that tested takedowns and wrote none of the code found it. After a loss of `.pollen`, a copy from a USB disk, or a move with `cp -r`, the member confirmed with all 4 MB there.

Only files that the record owned counted. A confirmation now also looks at the disk: a file of the right size at a taken-down path of any stored table is hashed. A match is deleted, as it would have been after its import. One that appeared after Pollen had deleted its own, or at a path of a retired version, is the member's: it stays, the status names it, and nothing is confirmed. Deleting those too was rejected, because members keep their own copies. Partial directories of a lost state are deleted.

Cost: one read of each such file, and no confirmation while an own copy is at a pack's path. Tests: `TestTakedownDeletesAFileThatWasNeverImported`, `TestOwnCopyAtAPathOfThePackStaysAndWithholdsTheConfirmation`, `TestTakedownDeletesThePartialFilesOfALostState`.
