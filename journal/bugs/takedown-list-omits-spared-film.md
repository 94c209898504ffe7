# The list of takedowns stopped naming a film that members kept

- **Found by** a model that tested the fixes to publishing and wrote none of the code.
- **Symptom.** The film had been spared for a copy in another pack, which was then withdrawn.
- **Cause.** The list planned anew, but a due takedown's digests are fixed.
- **Fix.** It also names each planned file whose digest is not signed.
- **Test.** `TestSparedFileStaysListedAfterItsCopyIsWithdrawn`
