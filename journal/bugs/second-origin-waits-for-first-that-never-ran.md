# The second origin waited for a first that was not running

A model that tested the servers and wrote none of the code found it. With the first origin down, the second kept its ports closed, even if the first had never run or had confirmed long ago.

**Cause.** `init` signs a share of 1, so every second origin lowers a share. The [record of that change](reweighted-origins-exceed-budget.md) stayed in the catalog for ever, and only an answer to the second origin itself confirmed it.

**Fix.** The signing command drops the wait for each origin that has saved the new catalog, and records none before the first pack while no server answers. An origin without any share takes a refused connection as proof that the other is not running.

**Failed attempt.** The refusal alone was not safe. A server catches up before it listens, but an old directory does not list the added origin. That origin therefore repeats its offer until it gets an answer.

**Cost.** A change of shares signs two catalogs. The repeated offers take about 0.5% of the added origin's share at most.

**Limits.** A new origin still waits if a pack was published before the change, and the lowered origin has since neither answered nor refused. The budget can be exceeded if the lowered origin has an old directory, reaches members but no other server, and was taken to be off: it started later, a firewall rejects connections for it, or it carries a live stream without any pack.

**Tests.** `TestAddedOriginAwaitsOnlyAnOriginThatMayUseItsFormerShare`, `TestAddedOriginServesWhileTheLoweredOneIsNotRunning`, `TestAddedOriginAnnouncesItsShareWithoutAPoll`
