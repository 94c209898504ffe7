# A coordinator that returned with a wrong clock erased the verdict

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It was off at the deadline, and started 30 s later, 20 s fast.
- **Cause.** The uncertain time began when its clock had last agreed, before its downtime.
- **Fix.** It begins no earlier than that coordinator's start.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** None.
