# Large pieces kept more of a taken-down file than stated

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** With pieces of 1 MiB, a member kept all 2,000,000 bytes of a clip. The manual said 512 KiB.
- **Cause.** The figure assumed pieces of 256 KiB. A piece that a file shares with its neighbours is verified and traded whole, so members need it for those.
- **Fix.** With pieces above 256 KiB, a file above 512 KiB starts a piece and so does the next, so no file shares more than 512 KiB. At first only the manual was corrected.
- **What stays.** A pack that an earlier release laid out keeps its layout, since another would give unchanged files a new version and cost unfinished members their pieces. `takedown` prints its amount. Erasing the file's part of a shared piece was rejected: the piece has one hash, so no member could verify or supply the neighbour's part, and each later member would get the whole piece from the origin.
- **Cost.** With such pieces, up to two pieces of padding for each large file, which is traded like data. That is at most about 0.2% for films of 1 GB, and doubles a pack of files just above 512 KiB in pieces of 1 MiB. Smaller pieces are unaffected. The festival's pack has such pieces only with uneven swaps: if all its 6,000 files are large, half a piece for each is 3.1 GB, or 6.6%. That was not simulated.
- **Test.** `TestFileSharesAtMost512KiBInEveryCorrection`, `TestPlanStatesWhatSharedPiecesKeep`, `TestKnownIssuePackOfAnEarlierReleaseSharesTwoLargePieces`
- **Later**, [every file got pieces of its own](../file-alignment.md).
