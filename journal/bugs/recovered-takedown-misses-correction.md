# A recovered takedown missed a new cut

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A takedown was scheduled after the backup. After `recover`, a new cut at its path was not deleted, and the member confirmed.
- **Cause.** The catalog has only digests, and the backup lacked the paths.
- **Fix.** `publish` refuses a new version while a scheduled takedown has no paths, and names the two commands that state it again. Paths in the catalog would have used the space that revocations need.
- **Cost.** After such a recovery the operator repeats each scheduled takedown before the next correction.
- **Test.** `TestCorrectionWaitsForTheLostPathsOfAScheduledTakedown`
