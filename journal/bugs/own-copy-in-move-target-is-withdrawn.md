# A withdrawal deletes the member's copy in the target of a move

A model that tested a member's files and wrote none of the code found it. The move adopted an identical file without a record. It now records an import, unless the file is a leftover or in the target's list.

See [the shared cause](file-provenance.md). Test: `TestOwnCopyInTheTargetOfAMoveIsKept`.
