# `verify` checked another directory than the named one

A model that tested a member's files and wrote none of the code found it. While a move waited, `pollen verify NEW` hashed the former directory and exited with 0.

The command used its argument only to find the state. It now checks that directory. Test: `TestVerifyChecksTheNamedDirectoryWhileAMoveWaits`.

**Cost.** None is known; none was measured.
