# A standby resumed an ended stream

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** Ctrl-C came while the origin was down for 12 s. Viewers saw the end, and then the standby went on air.
- **Cause.** The primary gave up after 5 s, and the standby asked only the origins.
- **Fix.** The standby asks a coordinator before a takeover. The primary tries for 20 s to reach any server, and otherwise exits with an error that says to stop the standby.
- **Cost.** Ctrl-C takes that long without a server, and a takeover up to 1 s longer without a coordinator.
- **Test.** `TestStreamThatEndsDuringAnOutageStaysEnded`, `TestEndThatReachesNoServerIsAnError`
