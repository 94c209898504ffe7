# A move took the member's own files along

A model that tested a member's files and wrote none of the code found it. Files saved at the paths of a removed and a withdrawn film were moved.

The move took whatever was at a path of any stored table. It now uses the [shared test of ownership](copied-directory-then-correction.md). Test: `TestMoveLeavesOwnFilesAtTheFormerPathsOfThePack`.

**Cost.** None is known; none was measured.
