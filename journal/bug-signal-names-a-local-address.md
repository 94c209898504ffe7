# A signal can name a local address (open)

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** A modified member makes another dial an address on that member's own machine or network, within the quota for answers. It was not run on the real programs.
- **Cause.** `Endpoint.Answer` dials the route that the signal states. Members of one machine or network use such addresses too, so they cannot all be refused. No fix was tried.
- **Expected failure.** `TestKnownIssueSignalMakesAMemberDialALocalService`. Its sender is on loopback too, so a fix that compares address scopes needs a test with a remote sender.
