# An unrelated takedown discarded the pieces of a skipped film

A model that tested the fixes of a member's files and wrote none of them found it. A correction had changed 10 bytes of the skipped film, and Get then fetched all of it.

A takedown deletes the retained files that the newest version lacks once the import has ended, but a skipped file imports only after Get. A first fix kept the predecessor unless its digest was listed or unknown. Its author saw that a cut of a version that the operator had lost then outlasted a confirmed takedown by up to 7 days.

Skipped files now import the pieces that still verify, and the predecessor is deleted afterwards. That costs one copy of those pieces, and delays the confirmation by a scan. Tests: `TestTakedownSparesThePredecessorOfASkippedFileUnlessItIsListed` and `TestTakedownDeletesAnUnlistedCutWhoseSuccessorIsSkipped`.
