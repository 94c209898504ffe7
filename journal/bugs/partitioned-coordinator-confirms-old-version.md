# A coordinator that was cut off confirmed a replaced version

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** `join --exit-on-complete` succeeded on version 1, 30 s after a correction, although the member could reach the server that had it.
- **Cause.** Any coordinator confirmed, and a registered member asked no other server.
- **First fix.** A coordinator states when the first origin does not answer it. The member then asks that origin, at once and periodically. Withholding the confirmation for good was rejected: nobody could finish while the first server is down.
  That left the 25 s in which a coordinator notices, one poll and its timeout.
- **Second fix.** A confirmation needs an exchange with the first origin that began after the registration. The coordinator makes one for all who wait, so only its status is late, and the registration is not.
- **Third fix.** Another model found that a second origin still confirmed, if a member's registration took over a second. An unconfirmed member now asks the first origin before any other.
  It also found that a member could wait for two silent exchanges, 48 s. A coordinator that is cut off makes no further one.

| Rejected | Why |
|---|---|
| A shorter timeout | It only narrows the window |
| Waiting for the next poll | Every start would be "unconfirmed" for up to 5 s, and for hours at a tiny budget |
| Each member asks the first origin at its start | 120,000 more handshakes at one server, 240 MB by calculation |

- **Cost.** With a separate coordinator, a start is confirmed three round trips between the servers later, and up to 250 ms more while many register. The exchanges take at most 5% of the budget.
  While the first server's machine is dead, a start is confirmed 8 s later, and up to 28 s later in the first 25 s. A running member still learns of a correction only from a server that has it, or a partner.
- **Tests.** `TestCoordinatorThatWasJustCutOffConfirmsNoReplacedVersion`, `TestOriginThatIsCutOffConfirmsNoReplacedVersion`, `TestStartWaitsForAtMostOneSilentExchange`, `TestSeparateCoordinatorConfirmsAStart`, `TestCoordinatorThatIsCutOffConfirmsOnlyIfTheFirstOriginIsSilent`
