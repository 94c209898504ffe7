# The broadcaster could not tell a replay, a skip or a backlog from a new segment

This is the shared cause of several bugs, which models that wrote none of the code found on the real programs.

## Cause

A segment got its number and its time when it was published. Whatever the ingest returned was new and live, and whatever it skipped had
never existed. A restart or a standby knew which numbers had been used, but not for which segments.

## Fix

The ingest states each segment's media sequence, fingerprint and age, and how many it skipped. A lost or stale segment uses up a number.
Checkpoints and the sequence file carry the [position](../live-identity.md) after which the next run continues.

The simulated histories had excused one repeated segment at a takeover, and compared the counts only with published numbers. They now
allow no repetition, and compare the counts with what the encoder wrote.

## What the first version broke

| Symptom | Correction |
|---|---|
| A source that needed 2.5 s or more for a download gave mostly stale segments. After falling behind it downloaded the last one again, to detect a restart, and so stayed behind | A slow source gives only its newest segment, once (`TestSlowSourceGivesItsNewestSegment`) |
| A backlog just under the age limit lost its fourth segment to half a second of jitter | The limit is a quarter of a segment higher after a segment (`TestJitterCutsNoGapIntoABacklogThatDrains`) |
| A first segment that took 4.5 s to download became stale behind the pre-roll | That wait is allowed, and the backlog drains without a gap (`TestSlowFirstSegmentIsNotLostBehindThePreRoll`) |
| In a simulated history, a step of the wall clock by 2 s during a restart added a miss | Numbers that nearly agree with a wall clock decide alone (`TestSmallWallClockStepDuringARestartCountsNoMiss`) |
| [A source that writes in bursts](relayed-stream-loses-every-fifth-segment.md) lost a fifth | A burst's delay is allowed |
| [A standby's later encoder](standby-encoder-started-later-loses-segments.md) lost three segments | Less trust in numbers, and padding |
| [A killed rehearsal](killed-rehearsal-adds-misses-to-next-broadcast.md) added misses | A position expires with the stream |

## Cost

A segment that is more than 6 s old at the defaults, or 11 s in a backlog that drains, is skipped, where it used to be played late. The sequence file has version 3, which
earlier programs refuse. A checkpoint grows by about 160 bytes, and earlier programs cannot decode it.

## What remains

Two independent encoders share no clock and no content. One that is 8 s behind with equal numbers gives the same observations as one that
is level but was started 8 s later, so no rule is right for both. Up to 2.25 segments the rule assumes a delay, which can lose or count two
segments needlessly. Beyond that it assumes a later start, which repeats content if the encoder really is that far behind.

[A large step of the wall clock](clock-step-during-restart-hides-misses.md) can still make the count for a restart wrong.
