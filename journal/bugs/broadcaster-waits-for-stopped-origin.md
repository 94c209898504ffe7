# A broadcaster started 2 s late if one origin was stopped

- **Found by** a check of the fix of [the returning primary](returning-primary-replaces-unseen-standby.md), which caused it.
- **Cause.** Without a current checkpoint it gave every origin 2 s to answer, even one whose port was closed.
- **Fix.** A refused connection ends that wait. It does not count as an answer where the broadcaster has a reason to expect a standby.
- **Limit.** An origin whose machine is silent still gets the 2 s, because it may be serving a standby. So does a stopped one if the broadcaster runs Windows, whose error for a refusal is not recognized.
- **Test.** `TestStartDoesNotWaitForAnOriginThatRefusesConnections`.
