# A move left the partial files of a lost state behind

A model that tested the fixes of a member's files and wrote none of them found it. A later takedown was confirmed with 8 MB of the film there. A move now deletes them. Test: `TestMoveLeavesNoOrphanedPartialFile`.
