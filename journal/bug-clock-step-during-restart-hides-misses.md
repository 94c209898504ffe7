# A clock step during an outage of the broadcaster and the origin hides misses (open)

- **Found by** the simulated live history 5200347. It was not run on the real programs.
- **Symptom.** The broadcaster and the origin were down for about 10 s, and the broadcaster's wall clock gained 33 days. Viewers did not count the segments of that time.
- **Cause.** An origin that keeps running measures a broadcaster's downtime. After both have restarted only the wall clock does, and by that clock the stream had ended long ago.
- **Seen again** in the live histories 3002824, 3003916, 3004616 and 3004679, with steps of 6 hours to 87 days in either direction. Each had a revocation of the server keys, which restarts the
  origins and the broadcaster. Each passes without the broadcasters' clock steps.
- **Attempt.** The media sequence now decides if it agrees with the wall clock within 2.25 segments, which fixed history 5200078. It cannot decide alone: a new encoder's numbers may happen to follow those of a rehearsal that was killed the day before, and its viewers would count false misses.
- **Not built.** A boot identifier would let the local clock measure a restart without a reboot, as in three of those four. That clock is wrong instead if a virtual machine was paused.
- **Test.** `TestKnownIssueLargeWallClockStepDuringARestartHidesMisses` is an expected failure.
