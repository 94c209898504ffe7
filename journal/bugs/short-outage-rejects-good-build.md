# In a large audience, an outage of 130 s rejected a good build for good

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** The server had been back for 50 s when the new build was rolled back. The former one dialled at once, and so recorded a failure.
- **Cause.** The retry delay can be as long as the probation's timeout.
- **Fix.** The member dials once more, 20 s before the timeout. A shorter retry delay throughout the probation would overload a coordinator that returns during a rollout.
- **Test.** `TestLongRetryDelayDoesNotFailAProbation`, `TestRetryRegistrationEndsTheRetryDelay`.
- **Cost.** One registration, which the rollback would have made too.
