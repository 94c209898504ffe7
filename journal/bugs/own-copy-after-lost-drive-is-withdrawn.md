# A withdrawal deletes the copies that replace a lost drive

A model that tested a member's files and wrote none of the code found it. The state took the member's own copies for the files that it had downloaded. An unlisted file with another modification time is now an import, unless the directory has the marker of the former one. Without that exception `TestStorageHistories` failed, because a copied list can lack recent downloads. A download that is copied without `.pollen` and its timestamps is therefore kept too, and withholds the confirmation of its takedown once it is withdrawn.

See [the shared cause](file-provenance.md). Test: `TestOwnCopiesThatReplaceALostDriveAreKept`.
