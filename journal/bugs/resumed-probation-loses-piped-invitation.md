# A resumed probation lost a piped invitation

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** After a stop in the first seconds of an update, `pollen join <(command)` failed at every start.
- **Cause.** The parent drained the pipe, and its child read the same argument again. Only `-` was exempt.
- **Fix.** The parent passes the invitation in the child's environment, so the exemption is gone and `join -` resumes a probation too.
- **Test.** `TestResumedProbationTakesTheInvitationFromItsParent`, `TestInterruptedProbationResumesAtTheNextStart`.
- **Cost.** None.
