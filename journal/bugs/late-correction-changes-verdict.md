# A correction after the deadline changed the verdict

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** "Target missed" became "target met".
- **Cause.** The verdict counted whoever had the current version, at any time.
- **Fix.** When a version follows the deadline, the dashboard stores how many had the last earlier one in time.
- **Test.** `TestCorrectionAfterTheDeadlineKeepsTheVerdict`
