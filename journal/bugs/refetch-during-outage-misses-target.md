# A film fetched in time after a cancellation counted as late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member fetched a restored film 45 s before the deadline while `serve` was stopped. The verdict was "target missed".
- **Cause.** The dashboard ignored any stated repair if the previous report had a takedown.
- **Fix.** It ignores one only while the new report has the same takedowns.
- **Test.** `TestVerdictAfterAnOutageFollowsTheTimeOfACancellation`
