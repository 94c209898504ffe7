# A missed catalog made a revoked key valid

A model that tested recovery and wrote none of the code found it. A server started with revoked keys from a directory that revoked them, and kept running.

The cause and the fix are in [bug-missed-catalog-undoes-hold.md](bug-missed-catalog-undoes-hold.md). Test: `TestMissedCatalogKeepsLaterLimitsAndKeyRevocations`.
