# The file list missed a release and a takedown

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** A release while paused, or the takedown of a removed film, appeared only after a reload.
- **Cause.** The page fetches the list when certain counts change, and these changed none of them.
- **Fix.** It also compares the takedowns, the embargo and the packs.
- **Cost.** None.
- **Test.** `TestPageListsAReleaseWhilePaused`, `TestPageListsTheFilesAfterATakedown`
