# An image from before the total continued its old count

- **Found by** a model that tested the limits and wrote none of the code.
- **Symptom.** An image was saved, a total of 30 MB was signed, 21.6 MB were sent, and the image was restored. The server sent 144% of the total.
- **Cause.** The image's catalog had no total, so the unknown period was neither charged nor kept.
- **Fix.** The period is kept at a budget of zero, and introducing a total counts as [a raise](restored-image-ignores-raised-budget.md).
- **Test.** `TestDowntimeCountsUnderATotalThatWasSignedDuringIt`
