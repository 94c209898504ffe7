# The origin sends a second copy after a loss of power (open)

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** The server's machine lost power after the first copy of 32 MB. A member that joined 12 s after its return made it send 35.1 MB, against 3.2 MB after a kill. The budget and the total held.
- **Cause.** Trading members send the origin nothing, so they keep their dead connections. After 10 s the origin takes the swarm for gone, and starts again.
- **Why it is open.** A fix changes when an origin assigns pieces again. None was tried in the time left.
- **Expected failure.** `scripts/known_issues/second_copy_after_power_loss.py`
