# A clock step during an outage of the broadcaster and the origin hides misses (partly open)

- **Found by** the simulated live history 5200347. It was not run on the real programs.
- **Symptom.** The broadcaster and the origin were down for about 10 s, and the broadcaster's wall clock gained 33 days. Viewers did not count the segments of that time.
- **Cause.** An origin that keeps running measures a broadcaster's downtime. After both have restarted only the wall clock does, and by that clock the stream had ended long ago.
- **Seen again** in the live histories 3002824, 3003916, 3004616 and 3004679, with steps of 6 hours to 87 days in either direction. Each had a revocation of the server keys, which restarts the
  origins and the broadcaster. Each passes without the broadcasters' clock steps.
- **Attempt.** The media sequence now decides if it agrees with the wall clock within 2.25 segments, which fixed history 5200078. It cannot decide alone: a new encoder's numbers may happen to follow those of a rehearsal that was killed the day before, and its viewers would count false misses.
- **Fix without a reboot.** Version 4 of the `sequence` file has the boot ID and the uptime, which then measures the downtime. The uptime is wrong instead if a virtual machine was paused,
  so the feed takes [the reading that hides no miss](../live-identity.md), and an origin's measurement corrects both. Histories 3002824 and 3004679 pass only with it; 3004616 now passes either way.
- **Cost.** If a virtual machine is paused for over two minutes just after its broadcaster was killed, and no origin measures that time, the next run continues the old stream and can count false misses.
- **Fix after a reboot,** as in history 3003916, and on Windows, which has no boot ID. An encoder that kept running has measured the downtime. Where only a wall clock has, a gap of up to
  two minutes in the media sequence counts. The segments' modification times, which are on the source's clock, exclude the rehearsal of the day before. They are ignored where
  there is no boot ID and the uptime allows a short downtime, because a local encoder shares the step.
- **Fix for two restarts.** The second run saved the longer reading as if it were certain. Version 2 of the position carries both.
- **Cost.** Up to 20 bytes in a checkpoint. Without usable modification times, numbers that follow those of a killed rehearsal count up to two minutes of false misses, if no origin and no uptime measured the interval.
- **Open** if the encoder restarts too. After a reboot, a step of an hour and a real downtime of an hour give the feed the same files, clocks and playlist, and the second owes nothing.
  Without a reboot the same holds for a step of a minute and a pause of the machine, where the feed counts the longer time. No rule in the feed is right for both.
  A viewer or a coordinator that kept running could measure the time, but no message carries that to the feed.
- **Attempt at the open case, dropped.** After a reboot the feed counted the new encoder's earlier segments, up to two minutes, and without one it trusted the uptime. That fixed the step of a minute. But the step of an hour
  then counted 26 too many, a killed rehearsal gave 8 false misses, and `TestPauseOfTheMachineDuringARestartHidesNoMiss` failed.
- **Tests.** `TestWallClockStepDuringARestartWithoutARebootChangesNoCount`, `TestPauseOfTheMachineDuringARestartHidesNoMiss`, `TestOriginShowsThatTheStreamEndedDuringAPauseOfTheMachine`,
  `TestWallClockStepDuringARebootChangesNoCount`, `TestWallClockStepDuringARebootHidesNoMissOfASourceWithoutAClock`, `TestWallClockStepWithoutABootIDHidesNoMissOfALocalEncoder`,
  `TestWallClockStepDuringTwoRestartsCountsNoFalseMiss`, `TestEncoderWhoseNumbersFollowAKilledRehearsalCountsNoMiss`. `TestKnownIssueWallClockStepMiscountsIfTheEncoderRestartsToo` is an expected failure.
