# An origin with a small share served a free rider

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With shares of 0.99 and 0.01 and 170 active members, one that uploaded nothing got over half of the pack from the second origin.
- **Cause.** The exemption for at most four active members counted only that origin's, and the members of a large swarm connect to one origin.
- **Fix.** Origins report their large swarms in the poll between servers, and each counts those members as active. A first attempt changed only the exemption, and the member still got 52%: its bitmap passed for a sample of the whole swarm, so all that it lacked was seeded again. Dividing the count by the share was rejected: at equal shares, three members would no longer be a small swarm.
- **Cost.** One optional field in `ServerStatus`. An origin that reaches no other still judges by its own members.
- **Tests.** `TestOnlyMemberOfAnOriginIsNotALoneMemberOfALargeSwarm`
