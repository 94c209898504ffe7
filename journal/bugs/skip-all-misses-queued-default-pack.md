# Skipping everything missed a queued default pack

A model that tested a member's files and wrote none of the code found it. `pollen files skip DIR .` exited with 0, and the member then fetched that pack's film.

Only a named pack took choices before its file table had arrived. The default pack now does too, beside other packs. Test: `TestSkipOfEverythingCoversADefaultPackWithoutItsTable`.
