# Two live checks missed a chunk now and then

Earlier runs of the checks showed both. Neither was a wrong answer.

**`live-faults`** missed one chunk in 2 of 6 runs, which was taken for a regression (viewer-cost.md). It follows the seed: with seed 1
this build and 9608cf5 both gave 99.89%, and with seed 2 both gave 100%. In both traces of seed 1 the same viewer had restarted 0.4 s before
a publication, just as the scenario kills an origin. Its first piece came over 4 s after that publication, when the next chunk was
out, and a joining viewer trades only the newest. It counted the miss. The lab holds it against the share because the process was running. Nothing was changed.

**`TestSmallSwarmsPlayEverySegment`** required ten viewers in one process to meet real deadlines of 6 s. It passed 64 runs beside a load of
100-160 on 32 cores. With 24 copies on two cores every copy failed, always with ten viewers. The first failure left no log, so the same cause is
likely but not proven. The test now runs the same nodes in simulated time, under all checks of a history. As before, its segment sizes vary by 50%, and every viewer must play every segment.
