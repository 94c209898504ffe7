# Large pieces kept more of a taken-down file than stated

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** With pieces of 1 MiB, a member kept all 2,000,000 bytes of a clip. The manual said 512 KiB.
- **Cause.** The figure assumed pieces of 256 KiB. A piece that a file shares with its neighbours is verified and traded whole, so members need it for those.
- **Fix.** The manual states two pieces, and `takedown` prints the amount for its files. Padding files to whole pieces would not help a published pack, and would give unchanged files a new version.
- **Test.** `TestPlanStatesWhatSharedPiecesKeep`
