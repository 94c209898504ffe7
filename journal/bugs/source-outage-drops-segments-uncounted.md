# An outage of the source dropped segments uncounted

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The encoder's HTTP server was down for 32 s. Segments 3 to 8 were lost, with `missed_count` 0.
- **Cause.** A skipped segment used up no number.
- **Fix.** Each one does, also for the downtime of a restart. See [segment-identity.md](segment-identity.md).
- **Cost.** None.
- **Test.** `TestOutageOfTheSourceIsCountedOrStartsANewRun` ([why](../live-unknown-counts.md)), `TestRestartedFeedCountsTheSegmentsOfItsDowntime`
