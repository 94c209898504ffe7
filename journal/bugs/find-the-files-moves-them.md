# Files moved to a wrong directory of Find the files

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** The page accepted any directory, and the films moved there once their drive returned.
- **Cause.** Find the files was the same request as Change location.
- **Fix.** It has its own request, which refuses a directory that the store would not recognize as the moved download.
- **Cost.** To download lost files into another directory, a member uses Change location. The refusal says so.
- **Tests.** `TestFindTheFilesRefusesADirectoryWithoutThem`, `TestHasDownloadRecognizesOnlyMovedDirectoriesAndTargets`
