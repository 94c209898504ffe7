# A pack near the piece limit was refused only after hashing

- **Found by** a model that checked the limits of `publish`.
- **Symptom.** A file of 4 GiB with `--piece-size 1KiB` was refused after 26 s.
- **Cause.** The first check counted the files, but not the table, which has a hash for each piece.
- **Fix.** That check counts the piece hashes, and the refusal took 2 s, the wait for a new file to settle. It is repeated with the padding after the first of the two passes. A pack that only the table's paths put over the limit is still refused at the end.
- **Test.** `TestPieceLimitCountsTheTableBeforeHashing`
