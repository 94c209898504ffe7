# A server's new connection waited in the members' accept queue

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** While 30,000 emulated members arrived, healthy servers raised "does not answer" for each other, and a link took 8 to 28 s after a restart.
- **Cause.** Servers and members shared one listener. In an overload its backlog is short on purpose, so the kernel dropped most SYNs, and the reply then waited with the members' handshakes.
- **Fix.** On Linux the port has a second listener, and a filter in the kernel passes it the SYNs from the listed servers' addresses. Up to 50 of its connections a second, within about 5% of the budget, skip the members' limits.
  An address proves nothing, and behind a proxy every member has a server's, so beyond that rate they have the same limits, and every byte is still charged.
- **Measured** with a real `serve` at 100 kB/s, to which 8,000 emulated members came in 30 s, one run each. From the servers' address, 25 handshakes took 0.02 s in the median and at most 0.13 s. With 0.5.0 one took 2.8 s, and three timed out after 8 s.
- **Rejected.** A port of its own changes every operator's firewall. A reserved range of source ports collides with NATs and `TIME_WAIT`. Repeating the SYN faster only draws more lots.
- **Cost.** A DNS lookup of each listed name once a minute. A server behind a NAT with another outgoing address, the operator's commands, and servers on other systems still wait with the members.
- **Tests.** `TestServerPassesTheFullAcceptQueueOfMembers`, `TestReplyToAServerWaitsBehindNoHandshakeOfAMember`, `TestMembersAtTheAddressOfAServerGetOnlyALimitedRate`, `TestEachRoleHasAnAcceptQueueForTheListedServers`
