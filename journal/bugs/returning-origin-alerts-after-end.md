# An origin that missed the end of a stream raises a false alert

- **Found by** a model that tested the clients and wrote none of the code.
- **Symptom.** The origin returns, and the dashboard says "Check the broadcaster". That was observed for 160 s, and lasts up to 10 minutes by the code.
- **Cause.** `describeAlertLocked` uses only the origin's own checkpoint, which lacks the end.
- **Open.** No fix was tried. The origin would have to learn of the end from a coordinator, as a standby does in `isEndAnnounced`.
- **Test.** `TestKnownIssueOriginThatMissedTheEndRaisesAnAlert`. It has no coordinator, so a fix must add one to it.
