# A broadcaster refused a stream for the budget of the day of its keys

A model that tested 0.5.0 and wrote none of the code found it. The budget had been raised forty-fold since.

**Cause:** it asked no server for the catalog.

**Fix:** it does so at its start.

**Test:** `TestBroadcasterTakesTheBudgetFromTheServers`.

**Cost:** A silent server delays the start by 1 s.
