# A waiting move started over when the former drive was unplugged

A model that tested a member's files and wrote none of the code found it. The move waited for a conflict, the former drive was away for 4 s, and 11 MB held became 33 kB.

The move had written the target's marker before it recorded itself, and any marker passed for a directory that the member had moved by hand. The marker now names the directory in which it was written, so only one that came from the former directory shows such a move. A directory without one must have every file with a held piece.

Cost: a missing drive pauses the member until it returns or the member chooses to download again. Tests: `TestBlockedMoveWaitsForEitherUnpluggedDrive`, `TestDirectoryWithOneCopiedFileIsNotTheMissingOutput`.
