# A move misjudged the space of a target with copies

A model that tested a member's files and wrote none of the code found it. One small file of the pack made a drive that was too small acceptable, and copies that the target already had counted as needed space.

The check before a move now plans the same transfer as the move, in which a file that the target has needs no space. Test: `TestMoveNeedsSpaceOnlyForTheFilesThatTheTargetLacks`.
