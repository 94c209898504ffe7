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

**Cost.** Two devices of a household that no coordinator has introduced do not find each other during an outage. **What remains:** a member behind the same public address, as a carrier's NAT gives to strangers, is believed.

## One partner overwrote another's routes

Only routes from a coordinator or from the member itself were protected. A partner could replace every other one, and displace the contents of any entry by naming invented ones. An entry now belongs to whoever stated its route,
until that route has failed. `TestOnePartnerCannotChangeWhatAnotherHasNamed`

**Tests.** `TestNoClaimDirectsAMemberIntoItsOwnNetwork` replaces the expected failure `TestKnownIssueSignalMakesAMemberDialALocalService`, whose nodes were all on loopback, where such an address is legitimate.
`TestMemberDialsANeighbourThatTheCoordinatorSeesBehindItsRouter` is its control.

**Still open.** `TestKnownIssueStrangerBehindTheSameNATDirectsAMemberToAPrivateAddress` shows what remains. It has the input of that control, because a coordinator cannot tell a stranger from a neighbour. No fix was tried: a member would have to find its neighbours on the local network.
