# Hidden files kept a pack from fitting

A model that tested a member's files and wrote none of the code found it. A pack paused for lack of space beside 40 MB that another pack retained. So it did beside the partial files of a pack whose group the member had left, and those of a lost state directory.

Each store counted only its own retained files. One list of reclaimable files now serves the check and the deletion, for all packs. Cost: a member that returns to a group may fetch its unfinished files again. Test: `TestHiddenFilesOfAnyPackYieldTheirSpace`.
