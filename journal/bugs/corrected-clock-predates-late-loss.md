# A clock that was set back moved a late loss before the deadline

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member that reported a complete pack after the deadline counted as late.
- **Cause.** A loss gets the earlier time after a step of the clock, and had no lower bound.
- **Fix.** A stated loss never precedes the previous report, if that was complete.
- **Test.** `TestStatedLossNeverPrecedesACompleteReport`
