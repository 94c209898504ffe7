# A new cut was encrypted with a key that members had

A model that tested the operator's tools and wrote none of the code found it. The key was released after the backup. `recover` held the overdue embargo, which erased the sign that the key might be out.

The embargo now keeps that fact, and `publish` refuses to add a new or changed file to it until it is released. The file needs a pattern of its own. Test: `TestEmbargoThatWasOverdueAtARecoveryTakesNoNewFile`.
