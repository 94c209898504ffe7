# The partial files of a former pack filled the disk

A model that tested a member's files and wrote none of the code found it. Nothing deleted them, and the member paused.

The cause, the fix and the test are those of [retained files of another pack](retained-files-block-other-pack.md).
