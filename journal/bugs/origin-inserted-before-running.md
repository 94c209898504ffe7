# An origin took another's share when the list was edited

A model that tested the servers and wrote none of the code found it. A new origin with the share 0.8 was listed above the running one, which got 0.2. Together they sent 157% of the budget in 10 s.

**Cause.** A running server looked itself up in each catalog by its index.

**Fix.** The index selects an address once. The rate, the part of the permutation, the lease and the list of other servers use that address. The state directory records it, because `serve` has no index to change and would take the other entry at its next start. An origin that is no longer listed closes its ports and fails `/readyz`.

**Cost.** An origin whose address is changed stops until it is restarted. Under a total, `apply` refuses to move the first origin down, because every server would stop until a new total. Two origins that exchange machines must delete the file `address`.

**Tests.** `TestOriginKeepsItsEntryWhenAnotherIsListedAbove`, `TestOriginThatCountsTheTotalStaysFirst`.
