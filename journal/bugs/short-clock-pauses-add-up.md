# Short pauses of the clock added up to a late release

Live history 9400384 showed it, and a model that tested the live stream and wrote none of the code traced it. Local time lost 0.9 s in steps of 10 ms, and a segment was listed 0.5 s late. The viewer compared the wall clock's gain with the previous reading only, and no step reached the tolerance of 50 ms.

The gains now add up until they are reported, less 0.1% of the time for a slewed wall clock. When a sample proves a pause, the deadlines of released segments move too. Cost: a wall clock that runs faster than that causes extra probes.

Tests: `TestShortPausesAddUpButSlewDoesNot`, and that history as a fixed seed.

**Still open**, with no fix, on a machine whose every clock stops. Take the viewer's last check before a release, be it a clock or a reply from an origin. A run that is frozen just after it and a run that is not have the same state and the same input, so they release alike. A probe before each release was built, run against the viewer's test fixture and dropped. It caught a freeze before the probe, but still released on a reply that was sent before the freeze, and it missed a complete, timely segment whenever the origin did not answer. It would also cost the origins 15,000 replies a second for 60,000 viewers. Once a sample shows a pause of 1.5 s or more, the segment is withdrawn. `TestKnownIssueReleaseIsLateIfEveryClockStops` shows it.
