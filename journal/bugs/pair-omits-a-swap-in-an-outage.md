# A pair omitted one possible swap during an outage of every server

Open.

- **Found by** `TestOutageHistories`, which was added because the other histories require progress only after the last fault. It requires that no two members have a piece for each other at the end of an outage of five minutes.
  0.5.0 fails 6 of its first 8 seeds, as [an unfinished build](idle-build-session-blocks-the-pack.md) would make it.
- **Symptom.** Once, with seed 2 under `go test` on an overloaded machine, members 2 and 4 could have made one more swap. Both completed when the servers returned.
- **Tried.** 160 repetitions of that seed with logs, and over 1,000 seeds on the seeded runtime, all passed, so there is no trace. The candidates are a piece that stayed reserved for another pair's open swap, and two members that never met without a coordinator.
- **Test.** CI runs 24 seeds on the seeded runtime, where a failure can be replayed.
