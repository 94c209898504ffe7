# Links between servers waited behind the answers to members

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With 9,000 emulated members and the only origin killed, all three links between coordinators timed out within 25 s, and every member lost its registration.
- **Cause.** A heartbeat waited in one queue with an answer to every member, for longer than the 15 s of silence that end a link.
- **Fix.** Writes to another server have their own queue. While both queues wait, each gets half of the bytes: a strict priority would let a table of statuses or a log starve the members.
- **Cost.** None measured. New connections have [a fix of their own](server-connections-wait-in-accept-queue.md).
- **Tests.** `TestLinksBetweenServersAndAnswersToMembersShareTheBudget`
