# A viewer that joined during an outage counted all of it (partly open)

- **Found by** reading the code, after the change in [bug-segment-identity.md](bug-segment-identity.md).
- **Symptom.** A member who opened the player 40 s into a broadcaster's downtime of 50 s counted 13 misses instead of 3.
- **Cause.** The segments of an outage get their numbers when the feed returns, so all of them follow the last number that the viewer saw when it joined.
- **Fix.** The origin's status already states how long it has had no chunk. Before its first outcome, a viewer drops the segments that fit into the part of that time
  before its player was opened. It keeps as many as fit into the time since, because a restarted encoder leaves no gap, and any of which a piece has arrived.
- **First attempt.** It also kept segments of the previous run. A model that tested the fix and wrote none of the code killed the broadcaster while a segment waited for its publication.
  That number became the viewer's first outcome, which ended the dropping. `TestSegmentThatAKilledFeedReservedBelongsToTheOutage` shows it.
- **Rejected.** The time since the opening alone would hide real misses of an encoder with short segments.
- **Open.** Where the viewer cannot date the outage it still counts too many. An origin states no idle time of up to 2.5 segment durations, and a restarted one only that since its start.
  The viewer ignores one of over two minutes, and drops nothing once it has restarted itself. An exact count needs a signed time for each number without a chunk, which is a new wire format.
- **Tests.** `TestViewerThatJoinsDuringAnOutageMissesOnlyTheRestOfIt`, `TestViewerThatRestartsDuringAnOutageMissesAllOfIt`. `TestKnownIssueJoinAfterAnOriginRestartCountsTheEarlierOutage` is an expected failure.
