# A second recovery gave a group's pack to everybody

A model that tested recovery and wrote none of the code found it. The pack had been restricted to the jury after the first recovery.

The cause and the fix are in [missed-catalog-undoes-hold.md](missed-catalog-undoes-hold.md). Test: `TestMissedCatalogKeepsALaterAudience`.
