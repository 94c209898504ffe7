# An owed piece counted as lost after two corrections

**Found by** the simulated history Embargo 20255.

**Symptom.** A partition interrupted a swap of version 3. When the pair met again at version 6, one side logged "the piece is permanently lost",
although no disk had failed. The write-offs exhausted the pair.

**Cause.** The piece covered six files, of which two had been corrected in different versions. All its bytes were on the disk. The finder lists the
possible paths of each file, and attempt n reads every file from its nth path. The first corrected file was retained by version 3, at index 0 of its list.
The second was retained by version 4, at index 1, behind its final path. No attempt combined the two.

**Fix.** If a piece of a retired version that covers several files is not found, a second pass omits each path that a file table assigns to other
contents. Trying every combination is exponential in the number of small files. Reordering the first pass would affect migrations, during which a final
path still has the older file.

**Cost.** A shared piece that is really lost is read at most twice as often. Tables of format 1 have no digests, so there only a changed size omits a path.

**Test.** `TestSupersededPieceIsReadAfterSeparateCorrectionsOfItsFiles`.
