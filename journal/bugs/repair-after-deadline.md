# A repair after the deadline turned the target into missed

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A member that had finished 10 s early was "completed late".
- **Cause and fix.** See [the account](missing-output-stays-complete.md).
- **Test.** `TestFinishingOnTimeOutlastsARepairAfterTheDeadline`
