# A budget flag in copies ignored corrections

A model that tested the servers and wrote none of the code found it. After a correction shrank the pack from 100 MB to 30 MB, `serve --budget 1copy/20s` sent 210% of that budget. The flag was converted to bytes once.

The origin now converts it for each catalog. Test: `TestBudgetFlagInCopiesFollowsThePack`.
