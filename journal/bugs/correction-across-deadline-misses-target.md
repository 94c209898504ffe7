# A publication that spanned the deadline changed the verdict

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** `publish` started 3 s before the deadline and signed after it. "Target met" became "target missed".
- **Cause.** The version was dated before hashing, so it counted as that of the deadline.
- **Fix.** A correction whose hashing and confirmation end after the deadline is dated then. The pack record keeps the starting time for the source monitor and for scheduled takedowns.
- **Test.** `TestCorrectionWhoseBuildSpansTheDeadlineFollowsIt`
