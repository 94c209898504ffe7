# A refused target passed for a move by hand

- **Found by** a model that tested the fixes to a member's files and wrote none of the code.
- **Symptom.** A move was refused for the member's own cut, and the source drive was then unplugged. Pollen forgot the verified film, and confirmed its takedown.
- **Cause.** A prepared target counted as moved if it had every name and one file of the right size.
- **Fix.** No file in it may have another size than the table's.
- **Later.** An own file of equal size passed until it was [hashed first](absent-drive-confirms-takedown.md).
- **Test.** `TestRefusedTargetWithAnotherCutIsNoMoveByHand`
