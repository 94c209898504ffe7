# A paused server made a punctual member late

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** `serve` was paused for about 15 s over the deadline, and a member finished 9 s early from the second origin. It was listed as late.
- **Cause.** The report waited in the socket, and [the time of its arrival](bug-repair-during-outage-makes-member-late.md) was taken for the time of its sending.
- **Fix.** Reports and batches of rows carry the sender's uptime. The receiver compares it with the earlier ones of that connection, which gives a lower bound of the delay, and adds that to the row's age.
- **Rejected.** Letting a later report lower the finish time: a member whose clock is set forward would become punctual.
- **Cost.** 7 bytes in a report. A pause of a virtual machine that stops all its clocks, and that its connection survives, looks like a delay. Its reports are then dated early by that pause.
- **Tests.** `TestAgeIncludesTheDelayOfAReport`, `TestAgeIncludesTheDelayOfABatch`, `TestEstimatedDelayNeverExceedsTheActualOne`
