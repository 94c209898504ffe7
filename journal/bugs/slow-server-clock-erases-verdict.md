# A slow server clock predated a late correction

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The server's clock was an hour behind during a correction after the deadline, and the operator's was right. "Target met" became "target missed".
- **Cause.** `publish` [dates a version by the servers' clock](commands-under-wrong-clock.md), and [the dashboard judges the last version dated before the deadline](correction-under-fast-clock-falsifies-verdict.md).
- **Fix.** A slow server looks like a fast operator, so `publish` refuses a correction while the clocks are on both sides of its deadline. Taking the later clock would postdate that operator's punctual corrections.
- **Cost.** Such an operator must first set the clock, or give a new deadline.
- **Test.** `TestCorrectionIsRefusedWhileTheClocksDisagreeOnItsDeadline`
