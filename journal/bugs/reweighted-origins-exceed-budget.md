# A raised share applied before the lowered one

A model that tested the servers and wrote none of the code found it. The shares of two busy origins were exchanged, and the second got the catalog up to 5 s later. They sent 113.5% of the budget in 10 s.

**Cause.** Each origin applied its new share as soon as it had the catalog.

**Fix.** The catalog records each change that lowers a share. An origin keeps to its former share until every lowered origin has answered an offer of that catalog, and stores the confirmations. Two designs were rejected. Delivery by `apply` fails with an origin that does not answer. A record in the origin's state alone leaves a new or wiped origin unable to tell whom it must ask.

**Cost.** While a lowered origin is down, the raise waits. A [later fix](second-origin-waits-for-first-that-never-ran.md) limits that wait to changes that nobody has seen confirmed. Deleting the section ends it.

**Limit.** A removed origin that does not answer is taken to be off, as the runbook requires. No other origin can tell it from one that is cut off, and waiting would block the replacement of a dead machine.

**Tests.** `TestRaisedShareWaitsForTheLoweredOrigin`, `TestAddedOriginSendsNothingUntilTheLoweredOneConfirms`, and `TestUsableSharesNeverExceedTheBudget` with random histories.
