# A missed catalog made a revoked key valid

A model that tested recovery and wrote none of the code found it. A server started with revoked keys from a directory that revoked them, and kept running.

The cause and the fix are in [missed-catalog-undoes-hold.md](missed-catalog-undoes-hold.md). Test: `TestMissedCatalogKeepsLaterLimitsAndKeyRevocations`.
