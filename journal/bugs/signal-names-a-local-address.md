# A signal can name a local address

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** A modified member made another dial an address on that member's own machine or network, within the quota for answers. The service there gets the start of a TLS handshake. It was not run on the real programs.
- **Cause.** `Endpoint.Answer` and `Endpoint.Connect` dialled the route that a signal or a partner stated.
- **Fix.** A member dials no other member on loopback, unless the coordinator sees it on loopback too. `TestMemberOfAnotherMachineIsNotDialledOnLoopback`
- **Cost.** None for members on different machines, which such an address never reached.

## Private addresses

That fix left private addresses, because two devices of one household find each other by them. In the simulated network a member sent packets to a service on its own network for
each of 15 combinations: a false local, public or UDP address, in a signal, in gossip, in a partner's own contact by either path, and through the coordinator.

- The public, UDP and IPv6 addresses must be of no narrower scope than the member's own public one. An event whose coordinator is on the same private network still works.
- A local address is dialled only behind the same public address, and only a coordinator can confirm that. It hides the local address of a route whose public one it did not see. A member hides that of every
  route from a partner, unless a coordinator has stated the same. The port stays, because the TCP punch compares it.

| Rejected | Why |
|---|---|
| The coordinator's signed proof of the address in each contact | Up to 192 bytes, ten times the contact, on every introduction |
| Drop the whole local address | Members behind different routers would lose the TCP punch |

**Cost.** Two devices of a household that no coordinator has introduced do not find each other during an outage.

## One partner overwrote another's routes

Only routes from a coordinator or from the member itself were protected. A partner could replace every other one, and displace the contents of any entry by naming invented ones. An entry now belongs to whoever stated its route,
until that route has failed. `TestOnePartnerCannotChangeWhatAnotherHasNamed`

**Tests.** `TestNoClaimDirectsAMemberIntoItsOwnNetwork` replaces the expected failure `TestKnownIssueSignalMakesAMemberDialALocalService`, whose nodes were all on loopback, where such an address is legitimate.
`TestMemberDialsANeighbourThatTheCoordinatorSeesBehindItsRouter` is its control.

## A stranger behind the same carrier NAT

A coordinator cannot tell a stranger with the same public address from a neighbour, so its local address was believed, and any service there got a TCP connection and a TLS greeting.

- **Fix.** The member first sends a datagram with the claimed member's number and 32 random bits. Only that member answers, and only to an address that is not global. TCP follows the answer.
- **Rejected by reasoning.** A broadcast on the local network: it needs a fixed port, which two members of one machine cannot share, and does not cross the subnets behind one NAT. A punch before TCP: it needs a signal, which two neighbours lack during an outage.
- **Tests.** `TestLocalAddressOfAnotherServiceIsNotDialled`. `TestKnownIssueStrangerBehindTheSameNATDirectsOnlyDatagramsToAPrivateAddress` shows what remains, and replaces the expected failure.
- **A regression.** A model that wrote none of the code showed that a member whose computer blocks UDP then met no neighbour, since it can neither ask nor answer. A member that has itself found no UDP now dials unconfirmed, as before. A stranger's claim to lack UDP changes nothing. `TestMemberWithoutUDPDialsALocalAddressUnconfirmed`
- **Cost.** One round trip on the local network. A neighbour that runs 0.5.0, or whose firewall admits only TCP, does not answer. After 1 s it is reached by a punch, or it dials itself.
