# A recovery under a fast clock held a premiere and blocked its corrections

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The operator's clock was a day ahead, and the server answered 5 h before the release. `recover` held it and marked its key as possibly public for good, so a new subtitle was refused.
- **Cause.** `recover` takes the later of the two clocks, and nothing undid the mark when that one proved wrong.
- **Fix.** If only the operator's clock finds a release overdue, the catalog keeps its former time. The next change clears the mark if the operator and every answering server are then before that time.
- **Undone.** Trusting the servers' clock kept the release scheduled. But a fast operator looks like a slow server, and a second tester showed that a server 75 s behind then opened a film whose hold was lost. A refusal would have done the same, since it signs no hold.
- **Cost.** The release is still held. `recover` says so, and the operator schedules it again.
- **Test.** `TestCorrectedClockClearsAReleaseThatOnlyItFoundOverdue`
