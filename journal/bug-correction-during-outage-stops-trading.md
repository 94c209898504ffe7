# A correction stops trading while every origin is down (open)

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** A coordinator announced a correction while the only origin was down. Members traded nothing of that pack until it returned. They lost nothing.
- **Cause.** Only the new file table shows which pieces a correction keeps, and its first copy comes from an origin.
- **Why it is open.** No fix was built. Trading the former version meanwhile would spread the files that the correction withdraws, which the members cannot yet identify.
- **Expected failure.** `TestKnownIssueCorrectionDuringAnOutageOfEveryOriginStopsTrading`. The last member finishes 78 simulated seconds after the outage, and 4 s without the correction.
