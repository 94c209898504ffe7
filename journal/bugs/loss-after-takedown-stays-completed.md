# After a takedown no loss withdrew a completion

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member with no file was "files taken down" and on track.
- **Cause.** The dashboard kept `WasComplete` for a member that fetches removed files again, and a takedown set it too.
- **Fix.** It is reported and kept only for the member's own removal.
- **Tests.** `TestLossAfterATakedownWithdrawsTheCompletion`, `TestMemberThatLacksMoreThanATakedownIsNotReportedAsFinished`
