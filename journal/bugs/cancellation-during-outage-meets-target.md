# A cancellation during an outage met the target

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A takedown was cancelled before the deadline while `serve` was stopped. A member that never had the film counted as punctual.
- **Cause.** The dashboard and the member dated the loss when they read the catalog.
- **Fix.** The catalog has the time of a cancellation, and both use it.
- **Cost.** 6 bytes in the catalog for each cancellation. One by an earlier release has no time, and counts from when it is read.
- **Tests.** `TestVerdictAfterAnOutageFollowsTheTimeOfACancellation`, `TestLossByACancellationSpansTheDeadlineOnlyIfItPrecedesIt`
