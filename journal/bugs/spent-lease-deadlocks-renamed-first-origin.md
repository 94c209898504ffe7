# A spent lease kept two origins waiting for each other

A model that tested the servers and wrote none of the code found it. The second origin had spent its lease while the first was down. The first returned under another address and awaited the second's confirmation, which needed a lease.

**Cause.** A [release](replaced-first-origin-deadlocks.md) confirmed a catalog only for a ceiling of zero, and a spent lease keeps its ceiling.

**Fix.** It confirms whenever the remainder is too small to send.

**Test.** `TestReleaseOfASpentLeaseConfirmsTheCatalog`
