# One locked file stopped a move and the member

A model that tested a member's files and wrote none of the code found it. No store opened until the move had ended, and the move stopped at its first error.

A file that cannot be renamed is now copied. If it cannot be deleted either, `STATE/leftovers.json` records it, the status names it, and each scan tries again. No takedown is confirmed meanwhile. A file that cannot even be read still delays the end of the move, because it has verified pieces. The first version forgot every leftover when the member moved back, and the history Choice 358 found one that a correction had since outdated. Cost: space for the copy. Tests: `TestLockedFileIsCopiedByAMoveAndDeletedLater`, `TestOutdatedLeftoverIsDeletedAfterAMoveBack`.
