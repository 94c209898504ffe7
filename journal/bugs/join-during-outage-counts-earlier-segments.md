# A viewer that joins during an outage counts all of it

- **Found by** reading the code, after the change in [segment-identity.md](segment-identity.md).
- **Symptom.** A member who opened the player 40 s into a broadcaster's downtime of 50 s counted 13 misses instead of 3.
- **Cause.** The segments of an outage get their numbers when the feed returns, so all of them follow the last number that the viewer saw when it joined.
- **Attempt, undone.** The origin's status states how long it has had no chunk. Before its first outcome, a viewer dropped as many segments as fit into the part of that time
  before its player was opened. A model that tested the change and wrote none of the code showed that this hid real misses: 0 counted of 8 after a further restart of the broadcaster,
  and 16 of 18 with short segments. An outage without an encoder uses no numbers, so later segments were dropped instead.
- **Second attempt, dropped.** The viewer kept only as many of the new epoch's numbers as fit into the time since its player was opened. With the nominal duration that gave the correct 3, but also 3 of 8 real misses with short
  segments. With the shortest spacing of chunks it hid none in the tests below, but still counted 11. A signed time for the segments that are still listed was not built.
- **Why it stays.** A count that is too low is worse. An exact one needs a signed time for each number without a chunk, which is a new wire format.
  The feed does not have those times either, once the playlist no longer lists the segments: 13 even ones look the same as a stall followed by 13 short ones, all after the join.
- **Tests.** `TestKnownIssueJoinDuringAnOutageCountsItsEarlierSegments` is an expected failure. `TestViewerThatJoinsDuringAnOutageCountsEveryLaterSegment` and
  `TestViewerThatJoinsDuringAnOutageCountsAWholeLaterEpoch` fail with the attempt.

[live-identity.md](../live-identity.md) replaced this mechanism, and has the outcome and the present test.
