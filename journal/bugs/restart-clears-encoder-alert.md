# A restart of the broadcaster ends the alert about a stopped encoder

- **Found by** a model that tested the clients and wrote none of the code.
- **Symptom.** The dashboard showed no alert, although viewers still had no picture.
- **Cause.** The origin takes all padding before an epoch's first segment for the pre-roll.
- **Attempt, not merged.** Padding also raised the alert if the checkpoint had a running stream whose next segment was overdue. That passed on the real programs.
  In its Go test the restarted broadcaster sent no chunk, for an unknown reason, and by the code a new event's pre-roll could raise the alert.
- **Expected failure.** None: the Go test did not reach the symptom.

[live-identity.md](../live-identity.md) replaced this mechanism, and has the outcome and the present test.
