# A second recovery undid a hold

A model that tested recovery and wrote none of the code found it. A release that was held after the first recovery was scheduled again by the second, and the film opened.

The cause and the fix are in [missed-catalog-undoes-hold.md](missed-catalog-undoes-hold.md). Test: `TestMissedCatalogKeepsALaterHoldWhateverTheClock`.
