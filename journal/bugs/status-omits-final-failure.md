# `status` did not say why a member had stopped

- **Found by** a model that tested the member's programs and wrote none of the code. 9608cf5 has it too.
- **Symptom.** While the page of a revoked member asked for a new invitation, `status` said only "stopped".
- **Cause.** The last status file had no cause.
- **Fix.** It keeps the error that ended the member, at no cost.
- **Test.** `TestStatusOfAStoppedPeerNamesItsFailure`
