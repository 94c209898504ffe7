# A member without a network kept its partners

- **Found by** a model that put a real member behind a login page, and wrote none of the code. In some runs the status showed 3 partners through 99 s.
- **Cause.** TCP sends no keepalive while output is unacknowledged. One message after the outage began left only the limit on retransmissions: 15 min 46 s in the simulated network, which follows Linux.
  No swap was open, so the stall timeout did not apply, and a small swarm keeps idle partners.
- **Fix.** Connections between members limit their retransmissions to the 25 s of the keepalives and of QUIC: `TCP_USER_TIMEOUT`, `TCP_RXT_CONNDROPTIME` or `TCP_MAXRT`. Only the first was run.
- **Rejected.** A ping in the protocol would work everywhere, but wakes both processes for each idle partner.
- **Cost.** Linux also ends the connection if the partner's receive window stays closed for 25 s. Its swaps resume in the next session, without a penalty.
- **Tests.** `TestSilentPartnerIsDroppedAlthoughOutputIsPending`, `TestConnectionsBetweenMembersLimitRetransmissions`
