# A clock step during an outage of the broadcaster and the origin hides misses (partly open)

- **Found by** the simulated live history 5200347. It was not run on the real programs.
- **Symptom.** The broadcaster and the origin were down for about 10 s, and the broadcaster's wall clock gained 33 days. Viewers did not count the segments of that time.
- **Cause.** An origin that keeps running measures a broadcaster's downtime. After both have restarted only the wall clock does, and by that clock the stream had ended long ago.
- **Seen again** in the live histories 3002824, 3003916, 3004616 and 3004679, with steps of 6 hours to 87 days in either direction. Each had a revocation of the server keys, which restarts the
  origins and the broadcaster. Each passes without the broadcasters' clock steps.
- **Attempt.** The media sequence now decides if it agrees with the wall clock within 2.25 segments, which fixed history 5200078. It cannot decide alone: a new encoder's numbers may happen to follow those of a rehearsal that was killed the day before, and its viewers would count false misses.
- **Fix without a reboot.** Version 4 of the `sequence` file has the boot ID and the uptime, which then measures the downtime. The uptime is wrong instead if a virtual machine was paused,
  so the feed takes [the reading that hides no miss](../docs/design/live.md#position), and an origin's measurement corrects both. Histories 3002824 and 3004679 pass only with it; 3004616 now passes either way.
- **Cost.** If a virtual machine is paused for over two minutes just after its broadcaster was killed, and no origin measures that time, the next run continues the old stream and can count false misses.
- **Open.** Nothing measures the downtime across a reboot, as in history 3003916, and Windows has no boot ID. A forward step of under two minutes still counts too many if the encoder
  restarts too, or the broadcaster restarts again before its first segment.
- **Tests.** `TestWallClockStepDuringARestartWithoutARebootChangesNoCount`, `TestPauseOfTheMachineDuringARestartHidesNoMiss`, `TestOriginShowsThatTheStreamEndedDuringAPauseOfTheMachine`.
  `TestKnownIssueLargeWallClockStepDuringARestartHidesMisses` and `TestKnownIssueWallClockStepDuringTwoRestartsCountsFalseMisses` are expected failures.
