# A move took a file of another download

- **Found by** a model that varied a tester's script while it fixed a related bug.
- **Symptom.** A member deleted one organizer's download, used that directory for another's, and later gave the first a new location. The second pack's `programme.pdf` moved there, under an edited name.
- **Cause.** A move claimed its source again, and took any file at a path that the pack had once owned for the member's edit.
- **Fix.** From a directory that another download has claimed, it takes only files with the pack's contents.
- **Cost.** Such a file is hashed if its timestamps have changed. A real edit stays in the former directory.
- **Test.** `TestMoveLeavesTheFileOfAnotherDownloadAtAFormerPath`
