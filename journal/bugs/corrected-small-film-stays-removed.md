# The small film of a corrected original was never fetched

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A full film had replaced its small one, and both were corrected. The new small film inherited `remove`.
- **Cause.** That of [the removed original](remove-of-original-deletes-small-film.md).
- **Fix.** A derived preference names a digest, so no replacement inherits it.
- **Test.** `TestDerivedRemovalEndsWithItsCauseAndItsContents`
- **Cost.** None.
