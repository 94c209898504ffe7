# An unrelated takedown discarded the pieces of a skipped film

A model that tested the fixes of a member's files and wrote none of them found it. A correction had changed 10 bytes of the skipped film, and Get then fetched all of it.

A takedown deletes the retained files that the newest version lacks once the import has ended, but a skipped file imports only after Get. Its predecessor now stays, unless its digest is listed or unknown. Cost: such a predecessor of a version that the operator has lost stays until Get, Remove or the end of its retention, and withholds no confirmation. Test: `TestTakedownSparesThePredecessorOfASkippedFileUnlessItIsListed`.
