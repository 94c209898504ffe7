# A move failed after a correction of a name's letter case

CI's run under Wine found it. After `z.mp4` had become `Z.mp4`, a change of the location ended with "File not found".

**Cause.** The list of downloaded files kept the former spelling, which still leads to the file on a case-insensitive file system. The move planned the file under both names.

**Fix.** `addFile` skips a path that folds to a planned one and is the same file. It costs one map entry for each file during a move.

**Test.** `TestMoveKeepsTheCorrectedLetterCase`. Its emulated disk now also ignores the letter case during the correction, so it fails without the fix on Linux too.
