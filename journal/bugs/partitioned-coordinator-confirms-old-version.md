# A coordinator that was cut off confirmed a replaced version

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** `join --exit-on-complete` succeeded on version 1, 30 s after a correction, although the member could reach the server that had it.
- **Cause.** Any coordinator confirmed, and a registered member asked no other server.
- **Fix.** A coordinator states when the first origin does not answer it. The member then asks that origin, at once and periodically. Withholding the confirmation was rejected: nobody could finish while the first server is down.
- **Cost.** While the first server's machine is dead, a start is confirmed 8 s later.
- **Limit.** A coordinator needs up to one poll and its timeout, 25 s, to notice. `publish` cannot reach it either.
- **Test.** `TestCoordinatorThatIsCutOffConfirmsOnlyIfTheFirstOriginIsSilent`
- **Still open.** That limit breaks the promise that "complete" is true. In the simulation a member exits with version 1 straight after the correction, and does not 40 s later: `TestKnownIssueCoordinatorThatWasJustCutOffConfirmsAReplacedVersion`.
  No fix was tried. A shorter timeout only narrows the window. Closing it needs an answer of the first origin that is newer than the registration, which delays every start and costs budget.
