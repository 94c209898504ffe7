# A missed catalog undid a lower budget and total

A model that tested recovery and wrote none of the code found it. Once a member had brought it, the server sent 426% of the applied budget, and 42.6 MB of a total of 15 MB.

The cause and the fix are in [missed-catalog-undoes-hold.md](missed-catalog-undoes-hold.md). Test: `TestMissedCatalogKeepsLaterLimitsAndKeyRevocations`.
