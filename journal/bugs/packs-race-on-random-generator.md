# Two packs used one random generator at once

CI's race run found it: in `TestMembersReadFilmsOnlyAfterTheirRelease`, the race detector stopped a restarting member. It repeated with 48 copies of that test in parallel.

**Cause.** `download.Open` ordered a pack's files with the engine's generator, while the engine ordered those of another pack.

**Fix.** The generator's source has a mutex, which costs one lock for each draw.

**Test.** `TestSharedRandomGeneratorIsSafeForConcurrentUse` with `-race`. Without the mutex it failed in 10 of 10 runs. A first version without `runtime.Gosched` showed no race on one core.
