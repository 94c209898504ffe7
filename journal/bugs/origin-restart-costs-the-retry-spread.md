# A restart of the origin cost viewers 80 s

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With 60,000 invitations on 2 MB/s and ten viewers, a restart of 2 s cost up to 20 segments.
- **Cause.** The delay after a failed attempt was spread as if every invited member watched. So were the probes that detect a dead connection.
- **Fix.** Each reply states the origin's viewers divided by its share, and the spread uses the highest such number of the session. Doubling up to the full spread was rejected: the first delay is still up to 22 s, a longer outage reaches 90 s again, and a real audience of 600,000 would return four times too fast.
- **Test.** `TestSmallAudienceOfManyMembersResumesWithItsOrigin`.
- **Cost.** An optional field of up to 6 bytes in `LiveStatus`. A viewer that has never reached an origin still assumes all members.

## The 57% of `exercise_together.py`

Real processes, seed 11, on three cores of a machine with a load average of 70 to 450, so the runs differ in length:

| Build | Missed | Longest gap of each of the eight viewers, in segments |
|---|---|---|
| 0.5.0, earlier | 57% | Not recorded |
| 0.5.0 | 174 of 559, 31% | 12, 6, 28, 17, 8, 3, 2, 6 |
| With this fix | 92 of 392, 23% | 19, 3, 6, 3, 2, 3, 4, 5 |
| The same, later | 79 of 400, 20% | 5, 4, 6, 3, 1, 5, 4, 5 |

The longest gaps of 0.5.0 fit its spread of 90 s, but were not traced. The rest is the workload: in 200 s one of the two origins
is stopped, paused or cut off about 17 times, the broadcaster twice, and each viewer starts 2 to 11 times. One gap of 19 segments, at a viewer with 9 starts, was not examined.

Two later runs of that seed missed 74 of 376 and 71 of 416 segments, and no gap was longer than 6. Laid beside the faults, the gaps are those of the workload: a viewer misses the segments of its own outage, and one to three more
until it has a first piece again, which takes longer while its origin is down too. All miss one where the broadcaster is killed or cut off. The gap of 19 did not recur, and its record is gone.
