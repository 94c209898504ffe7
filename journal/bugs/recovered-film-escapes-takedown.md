# A film that was recovered after a lost state escaped a takedown

A model that tested the fixes of a member's files and wrote none of them found it. The film counted as the member's own, so a withdrawal left it at its path. After a move, or the expiry of its version, no table named it and the takedown was confirmed.

[The fix that caused it is replaced](withdrawal-deletes-own-copy.md). Test: `TestFileThatIsImportedAfterALostStateIsRetainedAndReused`.
