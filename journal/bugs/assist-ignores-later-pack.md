# Assist ignores a later pack with the same deadline

**Found by** a model that tested the core and wrote none of the code.

**Symptom.** Two packs of 32 MB have one deadline, and `assist_limit` is 10 copies. 15 s after the deadline, 4 of 8 named members held 61-71%.
In a second run, 3 were late. With the same bytes in one pack, all 8 finished at least 13 s early.

**Cause**, read from the code. `EstimateShortfall` sees only the current pack, which therefore uses most of the time. No fix has been tried.

**Test.** `scripts/known_issues/assist_ignores_later_pack.py`.

**Fixed since.** A member claims, from the current pack, the largest shortfall of all packs that are due by any one deadline. In one run of that script, 0 of 8 were late.
`TestAssistPlansForADeadlineThatTwoPacksShare` replaces it. There, with six named members, the sum alone left a large gap in 1 of 8 runs: assist had put a member ahead, so it found no partner for the
second pack and measured no rate. A named member now starts with the rate of the previous pack.

A member that has made no swap at all still claims nothing until it has, as with one pack. With uplinks of 12 kB/s, at which members barely trade, that made 5 of 8 simulated runs late.
An unnamed member's ticket covers only the current pack, so the rest of its claim counts as unconfirmed.
