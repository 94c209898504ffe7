# A replugged drive rejected a good build for good

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** The output drive was absent for the first 3 minutes of a new build. When it returned, the build was rolled back before its first dial, and recorded as failed.
- **Cause.** The timeout ran from the start of the process, also while no peer ran.
- **Fix.** It counts the polls of a running peer, which also leaves out a suspend.
- **Test.** `TestTimeWithoutARunningPeerDoesNotCountTowardsTheContactTimeout`.
- **Cost.** A peer that is stopped and started again gets another 3 minutes.
