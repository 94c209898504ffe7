# A member that had left a group kept part of a taken-down file for good

- **Found by** reading the code.
- **Symptom.** It confirmed the takedown while a hidden file had the bytes that share a piece with a neighbour.
- **Cause.** A correction removes such a piece, but none reaches a member outside the group.
- **Fix.** The purge of an inactive pack releases the file's shared pieces too. The neighbours stay visible.
- **Test.** `TestInactivePackKeepsNoPartOfATakenDownFile`
- **Cost.** A member that returns to the group fetches those pieces again.
