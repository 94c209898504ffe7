# Open: a slow server clock predates a late correction

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The server's clock was an hour behind during a correction after the deadline, and the operator's was right. "Target met" became "target missed".
- **Cause.** `publish` [dates a version by the servers' clock](bug-commands-under-wrong-clock.md), and [the dashboard judges the last version dated before the deadline](bug-correction-under-fast-clock-falsifies-verdict.md).
- **Considered, not built.** A slow server looks like a fast operator. Taking the later clock would postdate that operator's punctual corrections. Refusing while the clocks are on both sides of the deadline would block them until a clock is set, although they are dated correctly now.
- **Test.** `TestKnownIssueSlowServerClockPredatesALateCorrection`, an expected failure
