# A failed move makes a download count as imported

A model that tested the last fixes and wrote none of the code found it on the real programs. `pollen join` fails to move to a small disk that has the member's own copy of a film, and the member returns to the former location. The film is withdrawn and then taken down. The download stays, and the member confirms nothing. Without the own copy it is deleted. 9608cf5 deletes both copies, [which is worse](failed-move-deletes-own-copy.md).

**Cause.** `transfer.recordImports` records the digest before the move, and abandoning the move does not remove it.

**Fix.** The digest is recorded with its target directory, and removed when the move ends in another. That costs one more synced write after such a move.

**Test.** `TestOwnCopyInTheTargetIsAnImportOnlyIfTheMoveEndsThere`.
