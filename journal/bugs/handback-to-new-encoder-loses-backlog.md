# A handback to a new encoder lost the standby's backlog uncounted (narrowed)

- **Found by** a model that tested the clients on the real programs and wrote none of the code.
- **Symptom.** The primary returned with a restarted encoder while the standby was over a segment behind its own. That segment was neither played nor counted.
- **Cause.** The gap after another encoder was limited to the new one's media sequence, which was 0. That is right after an outage of the only encoder, but the standby's had kept writing.
- **Fix.** The whole gap counts if the replaced broadcaster's last checkpoint is current and follows a segment. On the real programs the segment now counts as missed.
- **Cost.** If the primary sees only one checkpoint, the position's age must tell a backlog from padding. A handback within about 2.5 segment durations of the other encoder's stop can then count that pause as missed.
- **Still open** if a broadcaster is killed with its encoder, and a new encoder continues later. No record states how many segments were waiting. That needs a new version of the position, which every origin decodes, and was not built.
  Inferring them from the position's age was rejected, because a stopped encoder looks the same.
- **Tests.** `TestHandbackToANewEncoderCountsTheBacklogOfTheReplacedBroadcaster`, `TestHandbackCountsNothingForAStoppedEncoder`, and for the rest `TestKnownIssueBacklogIsUncountedIfTheBroadcasterAndItsEncoderAreKilled`.
