# A delayed report waited for an answer that never came

- **Found by** a model that tested the reports and wrote none of the code.
- **Symptom.** After a pause of `serve`, the confirmation of a takedown by a member of 28442eb0 took 32 s.
- **Cause.** That version ignores `UptimeRequest`, and the coordinator waited for 16 messages or the end of the session.
- **Fix.** It waits for at most 5 s, and does not ask again until it has an answer.
- **Cost.** If a paused virtual machine takes longer to answer, the pause counts as a delay of the reports before its answer.
- **Tests.** `TestAgeIncludesTheDelayOfAReport`, `TestAgeIncludesTheDelayOfABatch`
