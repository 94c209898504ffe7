# Most of an overwritten film still counted as held

- **Found by** a model that tested the fixes of 0.5.0 and wrote none of the code.
- **Symptom.** Of 30 MB of zeros, 4 MB were withdrawn. The member agreed swaps for the other wrong pieces, and found each only by reading it.
- **Cause.** The first damaged batch took the file out of the hashing, which it entered again only once it was whole.
- **Fix.** The other held pieces of a damaged or edited file that is not whole are hashed next, in the usual steps.
- **Test.** `TestEveryOverwrittenPieceIsWithdrawn`
- **Cost.** Up to one more read of a damaged file. A restart in those seconds leaves the rest to the read before each upload.
