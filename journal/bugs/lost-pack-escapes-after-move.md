# A move leaves a lost pack behind

A model that tested a member's files and wrote none of the code found it. Only packs with a table moved, so a takedown was confirmed beside the film. The lists and their files now move too.

See [the shared cause](file-provenance.md). Test: `TestMoveTakesTheFilesOfALostPack`.
