# A failed move deletes an own copy from its target

A model that tested a member's files and wrote none of the code found it. The move back took every file at the pack's paths for Pollen's. The paths that the target already had are now stored until a move finishes, and those files are copied instead of moved. That can need their space in the final directory, where they count as imports.

See [the shared cause](file-provenance.md). Test: `TestMoveBackLeavesTheOwnCopyInTheTarget`.
