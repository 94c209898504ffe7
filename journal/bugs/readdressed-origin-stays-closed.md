# `serve` stayed closed after its origin got a new host

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptoms.** Behind NAT, or with a new port too, the origin stayed closed after a restart. With `--state` and a first total in the same `apply`, it closed with "the egress so far is unknown".
- **Cause.** [An earlier fix](serve-started-first-takes-moved-origin.md) left an entry on a new host to probes, which could not always arrive. An origin that a probe renamed did not take the prepared account.
- **Fix.** The host plays no part in the choice, and a rename takes the prepared account as a start does.
- **Cost.** A move of the origin is recognized only once it has answered `serve`.
- **Tests.** `TestServeTakesTheNewHostAndPortOfItsOrigin`, `TestOriginThatIsRenamedToTheFirstTakesThePreparedAccount`
