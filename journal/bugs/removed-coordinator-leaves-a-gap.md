# Removing a healthy coordinator made unused invitations unknown

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** "Target missed" became "undetermined".
- **Cause.** The two seconds between its last page and its removal were a gap.
- **Fix.** Up to 10 s count like a restart, if it had been heard.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** A member that starts, finishes and quits there within those seconds is late until it returns.
