# A withdrawal deleted the member's own copy

A model that tested a member's files and wrote none of the code found it. An imported film went to `.pollen`, where retention ended it.

Nothing recorded that a file had been imported. `imports.json` now has the digests of such files. A withdrawn one stays at its path, and a replaced one gets an edited name, with a retained copy so that its pieces are reused. Remove and a takedown still delete it.

Cost: files that are imported after a loss of the state cannot be told from the member's own, so they stay too. A table without digests records no import. Test: `TestCorrectionKeepsAnImportedFile`.
