# A scheduled takedown followed the wrong duplicate

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** Two directories had the same file, and one was to expire. A correction withdrew that one and renamed the other, which members then deleted.
- **Cause.** A moved file continued the history of the first identical file.
- **Fix.** If several identical files leave their paths in one version, a moved one is selected only if all of them were.
- **Cost.** If the expiring copy is the one that moved, it stays until its new path is taken down.
- **Test.** `TestExpiryFollowsNoAmbiguousDuplicate`
