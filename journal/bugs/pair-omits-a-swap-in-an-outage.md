# A pair omitted one possible swap during an outage of every server

Open.

- **Found by** `TestOutageHistories`, which was added because the other histories require progress only after the last fault. It requires that no two members have a piece for each other at the end of an outage of five minutes.
  0.5.0 fails 6 of its first 8 seeds, as [an unfinished build](idle-build-session-blocks-the-pack.md) would make it.
- **Symptom.** Once, with seed 2 under `go test` on an overloaded machine, members 2 and 4 could have made one more swap. Both completed when the servers returned.
- **Tried.** 160 repetitions of that seed with logs, and over 1,000 seeds on the seeded runtime, all passed, so there is no trace. The candidates are a piece that stayed reserved for another pair's open swap, and two members that never met without a coordinator.
- **Seen again** in 1 of 500 runs of seed 2 with logs, on b95caf04, again between members 2 and 4 and for one swap. That excludes the second candidate: the pair had four sessions for the pack, of 55 s each, and swapped nothing.
  Member 4 had crashed, so the check may be wrong too: it counts no piece that a restart has only found on disk. 175 runs had no such piece. About 500 further runs, which would have printed the piece's events, all passed, as did 444 new seeds on the seeded runtime.
- **Test.** CI runs 24 seeds on the seeded runtime, where a failure can be replayed.
