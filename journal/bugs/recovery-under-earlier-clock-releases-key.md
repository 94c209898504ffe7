# A recovery under a slow clock released the key of a held premiere

A model that tested the operator's tools and wrote none of the code found it. The recovery missed a scheduled premiere, and the film was published again on hold. The missed embargo kept its time.

The merge held a missed embargo only for a new one in a catalog with a higher sequence. It now does so for every catalog that [may be the later one](missed-catalog-wins-by-clock.md). Test: `TestMissedEmbargoOfTheSameFilmIsHeldUnderAnEarlierClock`.
