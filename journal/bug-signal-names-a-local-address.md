# A signal can name a local address (partly open)

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** A modified member made another dial an address on that member's own machine or network, within the quota for answers. The service there gets the start of a TLS handshake. It was not run on the real programs.
- **Cause.** `Endpoint.Answer` and `Endpoint.Connect` dialled the route that a signal or a partner stated.
- **Fix.** A member dials no other member on loopback, unless the coordinator sees it on loopback too. `TestMemberOfAnotherMachineIsNotDialledOnLoopback`
- **Cost.** None for members on different machines, which such an address never reached.
- **Open.** Private addresses are still dialled. Two devices of one household find each other that way, and only the handshake shows whether a claim to share the router is true.
- **Expected failure.** `TestKnownIssueSignalMakesAMemberDialALocalService`, in which loopback is the network of every node.
