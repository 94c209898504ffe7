# Assist ignores a later pack with the same deadline (open)

**Found by** a model that tested the core and wrote none of the code.

**Symptom.** Two packs of 32 MB have one deadline, and `assist_limit` is 10 copies. 15 s after the deadline, 4 of 8 named members held 61-71%.
In a second run, 3 were late. With the same bytes in one pack, all 8 finished at least 13 s early.

**Cause**, read from the code. `EstimateShortfall` sees only the current pack, which therefore uses most of the time. No fix has been tried.

**Test.** `scripts/known_issues/assist_ignores_later_pack.py`.
