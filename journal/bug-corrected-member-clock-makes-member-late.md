# Correcting a member's clock makes it late (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** A member whose clock was 70 s ahead finished in time, and later returned with a correct clock. "Target met" became "target missed".
- **Cause.** When two clocks agree again, [the later time of completion counts](bug-server-clock-behind-meets-target.md), since the dashboard does not know which was wrong.
- **Why it is open.** It was found too late for a tested fix. A running server could compare its wall clock with its monotonic one.
- **Expected failure.** `TestKnownIssueCorrectedMembersClockMakesItLate`
