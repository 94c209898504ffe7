# A member behind a full uplink abandons running coordinators

- **Found by** the logs of a run of 40,000 real members.
- **Symptom.** After the loss of its coordinator, a member gave up on up to nine running ones in turn, for 4 s each.
- **Cause.** The TCP connection and the TLS handshake shared one timeout, and each waits in the member's own queue. The member also began with the coordinator that had just stopped answering.
- **Fix.** Each round trip has the timeout plus the time of the earlier ones, and the silent coordinator is dialed last. [The options](../failover-at-size.md#the-changes).
- **Cost.** A paused coordinator takes a member one more of its own round trips. A member whose own network was out also moves to its second choice.
- **Tests.** `TestMemberWithALongRoundTripAbandonsNoHandshake`, `TestMemberDialsTheCoordinatorThatStoppedAnsweringLast`
