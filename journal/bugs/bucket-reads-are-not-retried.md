# One transient error of a bucket failed a command

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One 503 failed `publish` or `invite`, and an interrupted object began again at byte 0.
- **Cause.** Retries were off for every request, although only the PUT of an entry must not be repeated unseen. That PUT also took 408 and 429 for a final refusal.
- **Fix.** Every other request has five attempts within its timeout. One function reads the log's objects and a pack's, and resumes with `Range` and `If-Match` for as long as bytes arrive. After 408 or 429 the outcome of a PUT is unknown, so the log resolves it.
- **Test.** `TestTransientFailureIsRetried`, `TestInterruptedObjectIsResumedUnlessItHasChanged`, `TestCreateClassifiesFailures`
- **Cost.** A bucket that refuses connections is reported after 1.5 to 3 s for each request, not at once.
