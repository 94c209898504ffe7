# A withdrawal hid an earlier loss of records

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** A punctual member was late after its server had lost its state and a correction had withdrawn a file.
- **Cause.** Gaps counted only from the last version, although an earlier one now sufficed.
- **Fix.** Every gap counts if earlier versions can have given a member every required file.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** None.
