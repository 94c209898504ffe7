# A member that left a group never reported its completion

- **Found by** seed 4442 of the history with two dashboards (simulated).
- **Symptom.** A member finished a group's pack while it was cut off, and exited. It returned after it had left the group, and was late.
- **Cause.** Reports had only the periods of the member's present packs. The dashboard took the orderly end of that later process as proof that it had heard everything.
- **Fix.** A report has the periods of every published pack of which the member has any. A pack that it no longer gets also stops counting as observed, which had made it check all its files every 2 s after that pack's deadline.
- **Cost.** About 250 bytes in each report for each former pack.
- **Test.** `TestMemberThatHasLeftAGroupStillReportsItsPeriods`
