# A busy coordinator told public members that they were unreachable

`TestMembersMeetAgainWithoutACoordinator` failed in 34 of 70 runs once [every coordinator had a budget](../origin-budget.md). The only public
member had registered as `permissive`, so nobody tried it as a stand-in. The first guess, a change of the reconnection delays, was wrong.

A coordinator paid for a dial-back like for a datagram, and dropped it when the bucket was empty, which it is whenever members register
together. Its token also waited at the priority of [handshakes](../viewer-admission.md#collapse). The member takes a missing dial-back for a closed port.

| Option | Verdict |
|---|---|
| Wait for tokens | The member's timeout is 0.6 s behind a router |
| Keep a reserve of tokens from the waiting writes | The acknowledgements of rate probes leave the bucket in debt |
| Charge it at once, as a debt | Chosen. At most 600 bytes follow from a handshake, which the budget has admitted |

Only the first write on an accepted connection now counts as a handshake. The test then passed in 30 of 30 runs. The UDP tests are still dropped
when the bucket is empty; the member repeats them for 2 s, and all 330 members behind NAT in those runs got the right class.
