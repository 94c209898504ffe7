# A viewer's restart left a gap without a discontinuity

A model that tested the live stream and wrote none of the code found it. After 16 s of downtime the playlist went from segment 2 to 6 unmarked, because each process began at discontinuity sequence zero.

A process that continues earlier counts now marks its first segment, and starts that sequence at the number of segments counted so far. Each segment adds at most one to the sequence and one to the counts, so it ascends without a new stored field.

Cost: a restart that loses nothing is a discontinuity too.

Test: `TestDiscontinuitySequenceGrowsAcrossARestart`.
